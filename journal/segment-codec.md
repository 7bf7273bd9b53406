# The segment codec

## The problem

The goal is 4 bytes an event, 20 ns to cut and encode, and 3 or 4 ns to decode, out of the analyzer's 15. A plain
encoding, which came first so that the other modules could run, took 21 bytes. The test load
(`tests/segment/honest_load.hpp`) is meant to be unkind: operators in random order, log-normal times, and half the events
messages to any of 1,000 workers, on links whose seqs have been rising for a day.

Adding up bits on paper, before writing anything, gave about 5 for the kind and label, 15 for the time, 10 for peer and
seq, and 2 for records: no room to spare. Two items stood out.

- **Time.** Its low bits are noise, since reading the clock takes 10 ns. The live library now stamps at 64 ns, and the
  codec finds whatever shift all times share, so it stays lossless for traces. That saves 0.75 bytes an event.
- **The first seq on each link.** A segment must stand alone, and at 1,000 workers many links appear only once or twice in
  100 ms, so their 20 bits cannot be predicted. That is most of the 0.34 bytes between 400 and 1,000 workers.

## The options

| design | verdict |
|---|---|
| Huffman symbols with extra bits, as in DEFLATE | Not built. Probably the smallest, but each symbol waits for the one before, and channels are an unbounded alphabet. |
| Group by kind and label; bit-packed columns with four fitted widths | Chosen: 3.11 bytes at 400 workers and 3.45 at 1,000. With nanosecond times, 3.86 and 4.19, the last a miss. |

Grouping does the modelling: a group's label is constant and costs nothing, and the time *after* an event depends on that
event, so gaps go with the event before them. Labels are a column like any other, so the writer can group by their low
four bits with no hash table, and a job with a million channels is merely larger.

## Speed, and the wrong guesses

I counted about 45 instructions an event for decoding, and expected 3 ns. The first version, which sorted whole events
into groups and unpacked with scalar code (commit "Encode segments as grouped, bit-packed columns"), took 7 to 11 ns, and
22 to 35 to cut and encode. The machine is a 2.6 GHz virtual one and was shared throughout, so runs of one binary differed
by half.

I then moved to an array for each field, and wrote AVX-512 loops that pack or unpack eight numbers at once. In one run
straight after the old code, decoding did not improve at all (7.0 to 7.8 ns, then 6.8 to 7.5). Unpacking had not been the
main cost. The merge back into time order was, so I timed it alone, as the best of 500 runs:

| loop over 15,000 events in 19 groups | ns an event |
|---|---|
| finding each event's place, and nothing else | 0.76 |
| the merge from an array for each field | 2.13 |
| the same, with labels from a table | 1.96 |
| from 16-byte records | 2.02; with prefetching, 2.61 |
| from whole events | 1.88 |

No layout helps. Each writes 360 KB of 24-byte events from about as much scratch, all of it beyond the first-level cache.
I had also suspected that loads were waiting for earlier stores' addresses; the first row rules that out.

Best of 60 runs on one worker's events, in the end:

| | encode alone | cut and encode | decode |
|---|---|---|---|
| plain loops | 13.4 | | 7.3 |
| AVX-512 | 7.7 | 13.9 | 5.7 |

So the vector loops stay, mostly for the encoder. The cutter never runs the worker's state machine for each event, whose
branches no processor could predict: at the cut it replays only from the last run and the last wait. Moving its rare cases
out of line took about 0.7 ns from `add`.

Packing has since moved to AVX2. Columns are rarely wider than 28 bits, so eight 32-bit lanes do what eight 64-bit ones did, and
one loop serves processors with and without AVX-512. The bytes are the same. Wider columns take the plain loop.

**Decoding misses its goal**, at 5.7 ns at best. To go further the analysis must stop asking for events in time order.
Operator totals are sums over a group's gap column, and sends are already grouped by channel; only the few workers that a
path visits need the merge. The format allows that as it is. [The engine's speed](engine-speed.md) tells what came of this.
