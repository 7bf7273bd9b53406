# Reading and exporting traces

## Parking events

Workers may come one whole worker after another, so nothing can be analysed until the file has been read, and memory must
not grow with it. The plan was to cut scratch segments while reading. We park plain blocks of about eight bytes an event
instead, and cut once, after the clocks are known: segments cut on a wrong clock would have to be decoded and cut again,
and a stray time years away would have made millions of empty ones before it could be refused. `analyze` and `feed` take
their events from one `Playback`, so they cut the same segments; the end-to-end test holds their reports equal.

## Parsing

The goal was 5M events a second on a core. On 24M events of the synthetic job (1.76 GB), simdjson's DOM parser, called for
each line, and the sorting of its fields took 60% of the time. Lines of 70 bytes are too short for its vector stage to pay.

A scanner for plain lines then read eight bytes at a time and found a field by one multiplication. It never complained:
whatever it was unsure of went to simdjson, and one function turns either's fields into an event. A test compares the two
on 30,000 damaged lines. Run one after the other on a heavily loaded machine, the CPU time fell from 11.1 s to 6.3 s. The
version without the scanner is the parent of the commit "Scan plain trace lines eight bytes at a time".

That gave 4.5M events a second, with 38% of the time still in the scanner. It had to find where each key ended before it
could look at the value, so a line was one long chain of dependent steps, to learn what the line before had already shown.

It is gone. simdjson parses the first line of each *shape*, and we keep the bytes between its values in a tree. A later line
is compared with those, 32 bytes at a time, and only its numbers and texts are read. There is no grammar of our own left,
and `null` fields and odd spacing, which the scanner refused, come free. Parsing fell to 22% of the time, and the reports of
every recording are the same bytes. The scanner is in the parent of "Read trace lines by the shapes that simdjson has seen".

| million events/s on one thread; three alternating runs on a quiet machine | `baseline` tag | shapes |
|---|---|---|
| synthetic job | 3.9 to 4.2 | 4.1, 5.6, 5.7 |
| with `null` fields | 1.5 to 1.7 | 5.5 to 5.7 |
| its export | 3.5 to 5.0 | 6.4 to 7.2 |
| Flink, sped up | 3.5 to 4.8 | 6.2 to 6.5 |
| LAMMPS, sped up | 3.7 to 4.0 | 4.6 to 4.9 |
| keys shuffled on each line | 3.8 to 3.9 | 3.7 to 3.8 |
| Flink and LAMMPS as recorded | 1.6 to 2.2 | 1.7 to 2.1 |

My first tree held 64 shapes, which I thought ample. A writer that serialises a hash map has over a thousand, and fell from 4.6M
to 2.6M; it now holds 8,192 steps. I also expected the recordings to gain. At their own pace they have so few events in a window
that parsing is 6 to 8% of the time, and the rest is the walk, the report and their allocations, with no function above 5%.

What is left on a dense trace is spread out: a quarter is parsing, an eighth the kernel's copying, a sixth clock alignment,
and the rest parking, cutting and the engine. From a bundle, the engine is nearly all of the time. Neither huge pages nor
keeping freed memory in the allocator made that faster.

## Shuffled keys, and sparse traces

With each line's keys in a random order, parsing took 120 ns a line against 28. The tree held every order, but each step was a
wrong guess and a cache miss. These are CPU times against the start, with both versions running at once on one core:

| design | shuffled keys |
|---|---|
| Remember which alternative followed the same bytes last time | 0.92, little of it from this. Dropped. |
| Put each line's fields in one order first, finding each field's end from its start | 0.87. Each field waits for the last. |
| The same, from bit masks of 64 bytes at a time | 0.74. Chosen. |
| A second parser for any order | Not built. It would be a grammar of our own again. |

The ordering begins only when a thread's tree overflows, so other traces never pay for it. It moves the members of a flat object and nothing else,
so a line is valid exactly if its copy is. A chunk with a fault is parsed again as it was written, for the message's sake.

The other dense traces came to 0.88 to 0.93, from the [engine](engine-speed.md#a-fifth-less-again), from looking up operators and filling the
cutter without a call for each event, and from keeping the walk's lists. Reading parked events 32 at a time, and
sampling messages for the clocks without a branch, gained nothing.

**Sparse traces still miss the goal by about half**, at 0.86 to 0.92 of their old time. The Flink recording has 6,100 events in a window, so 5M a
second would leave 0.4 ms for all that a window costs beyond its events. It costs about 2 ms, and nothing in it stands out:

| share of the LAMMPS recording's time | what |
|---|---|
| 25% | reading lines and aligning clocks |
| 15% | the verdict and the report |
| 14% | cutting and encoding segments of about 100 events |
| 19% | decoding and surveying them |
| 11% | the walk; on the Flink recording it was 23% |
| 7% | parsing the previous report |

`malloc` and `free` are a fifth of it all, yet mimalloc saved only 6%, which is not worth a dependency. Skipping the middle of the previous report
would save about 3%, and would tie its reader to the order of the fields.

## An export that reads back exactly

Events alone do not give the same reports. A range starts in the middle of runs and waits, its first verdict depends on
the report before, segments can be missing in the middle, two processes can claim one worker, and corrected clocks must
not be corrected again.

| design | verdict |
|---|---|
| Invent events for the opening states | Changes the counts, and cannot say "missing here". |
| New kinds of line | Breaks every other reader of the format. |
| A field on `name` lines, which other readers ignore | Chosen. The reports come back byte for byte, across generations too. |

## Perfetto

An arrow is drawn only when both of its ends are in the file and in order. The trace processor (v47) loaded three
recorded traces with no errors, and joined all of their 3,298, 18,435 and 19,602 arrows.
