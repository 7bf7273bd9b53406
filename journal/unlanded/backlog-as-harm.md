The work that this entry describes is not in the product.

# Using a source's backlog

Sources could tell their backlog, and the judge never read it. A script of two sources and two workers showed what that cost:

| what happened | plain waits | waits that name the broker |
|---|---|---|
| nothing | `none` | a standing `slow_dependency` on the broker |
| input falls to 28% | `none` | `slow_dependency`, and a page |
| one partition's input falls | `skew` on the other | `slow_dependency` |
| fetches get slow, and half of the input is left | "keeps up with its input" | `slow_dependency` |
| one source's fetches get slow | `skew` on the other | `slow_dependency` |
| input rises past what the job can take | `unexplained` | `fine` |
| it has always been past that | `fine` | `fine` |

All fourteen are right now, and are tests.

## A wait for a broker

The same wait is idleness if there is nothing to read, and a slow dependency if there is.

| where to decide | verdict |
|---|---|
| As the event is recorded, as the Flink agent does | The trace would lose the name, and a source's database calls would pass for input. |
| For each slice, before the walk | Best, as paths would end there and latency would be known. But a segment's totals already count such waits as work. |
| For each window, after the walk | Chosen. The waits and their part of the path become input. That job's latency is then not known. |

## Growth

Feeding growth into the symptom's harm was not built. Harm there is measured against the job's past, and a job that has never kept up has none
that is healthy. So a backlog is followed by its peaks: it has to set three new ones, and to have grown by 0.8 s of reading. A burst of input
sets one, and a batch that is fetched now and then never passes its last. Where no records are counted, it takes twelve.

A named culprit stands. Only when there is none does the backlog give its own finding.

## Checkpoints

An upload that lagged was only a note, since large state takes long. It is now set beside the uploads before it. The agent sampled ten times a
second and so missed most short ones; it now also tells the length of each that ends.
