# Judging a job that scales

**Problem.** With its past carried across joins and leaves, the judge still treated scaling as it does in a declared job. A job that was scaled down stayed a `slow_operator` until someone accepted it, a lost
worker stayed the verdict for as long as it was missing, and a driver without executors had no verdict that meant "idle". [The manual](../docs/your-own-engine.md#workers-that-come-and-go) has the rules that were chosen.

## Throughput after a scale-down

Two options were rejected without being built. Forgetting the rates at every change leaves a job under steady churn with no usual at all. Scaling the usual by the number of workers
is wrong for tasks, which take two waves when one slot goes. So the rates are forgotten only when the job is slower, has fewer workers than when it was last well, and that accounts for it.

`accuracy --random 300 --first-seed 61000000 --rescale --tell 50` was used for tuning. Several rules changed between two rows, so only the seeds show what each gained by itself.

| the jobs are given as | right | `none` at twofold harm | stale | false windows | confirmed false spells |
|---|---|---|---|---|---|
| declared | 94.1% | 0 | 34 | 50 | 11 |
| elastic, forgiving any job | 93.0% | 30 | 4 | 22 | 3 |
| only a job that ran flat out and has no other suspect; no mild `skew` after a rescale | 93.8% | 17 | 6 | 25 | 4 |
| and not while the latency that it tells is rising | 94.9% | 9 | 6 | 22 | 2 |

The first rule hid jobs on a trigger that fell behind after losing workers. Seed 61000116 had nine such windows under the first two rules: it was saturated before it shrank, and tells neither latency nor backlog, so its events look like a batch job's.

When the same workers run several stages, no one stage holds enough of the path to be named as shrunk. Adding up the stages in every case raised the declared jobs' false spells from 14 to 19.
Adding them up only once latency has doubled left that at 14, and raised their right windows from 94.1% to 94.4%. Other changes to the judge landed between these runs.

## Lost workers

The first rule wrote a worker off after 3 s if the job had not halted and nobody waited on it. On 400 mixed jobs from seed 62000000, elastic traces scored 93.1% against 95.3% for declared ones.

| what went wrong | seeds, less 62000000 | remedy |
|---|---|---|
| The job went on sending to a frozen worker. | 46 | It is not written off while it is sent to. |
| Its neighbours' messages were stuck behind it, and their link was then accused. | 185 | Nor while any message is overdue. |
| It was a source, whose input nobody took over. | 84 | Nor until the other sources give as much. |
| A rank ended without entering a collective, and was forgotten before the wait was overdue. | 113, 144, 361 | A member of a collective is kept for six steps. |
| One of three front ends froze, and the other two made up the throughput. | 82 | None. Its users get nothing, but the events show a job that has carried on. Reports list the worker. |

## Fresh seeds

These were run once, after the last change, with `--tell 50`.

| jobs | given as | right | named within 10 s | wrong machine, in 1,000 windows | false spells | confirmed |
|---|---|---|---|---|---|---|
| 400 rescales from 63000000 | declared | 97.2% | 98.4% | 10.7 | 21 | 14 |
| | elastic | 96.3% | 96.8% | 5.7 | 6 | 3 |
| 300 mixed from 64000000 | declared | 97.3% | 97.4% | 5.7 | 11 | 3 |
| | elastic | 97.3% | 97.4% | 5.8 | 10 | 2 |

The price of fewer false spells is about one owed window in a hundred. Seeds 63000153, 166, 269 and 358 show it: their faults are missed or called standing, probably because they began near a scale-down and joined the new usual.
