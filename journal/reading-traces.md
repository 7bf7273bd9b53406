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

A scanner for plain lines now reads eight bytes at a time and finds a field by one multiplication. It never complains:
whatever it is unsure of goes to simdjson, and one function turns either's fields into an event. A test compares the two
on 30,000 damaged lines. Run one after the other on a heavily loaded machine, the CPU time fell from 11.1 s to 6.3 s. The
version without the scanner is the parent of the commit "Scan plain trace lines eight bytes at a time".

What is left is spread out: a third is parsing, a sixth is the kernel's copying, and the rest is parking, clocks, cutting
and the engine. From a bundle, the engine is nearly all of the time. Neither huge pages nor keeping freed memory in the
allocator made that faster.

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
