# The shipper's cost with indexed segments

**Problem.** The lazy engine moves the summary and the index of a segment into the job's own process. As first ported, that made turning rings into segments 1.35 to 1.4 times
as dear as at 5d27c27. The goal was 16 ns an event where 5d27c27 takes 24, and never more than 5d27c27, for a lone or a sparse worker too.

**Outcome.** The summary is paid for where a process has many workers. The goal of two thirds is missed, and a process with few workers, or with nearly idle ones, pays more than before.

| the whole shipper thread, ns an event, three runs | 5d27c27 | now |
|---|---|---|
| 50 of 400 virtual workers at 150,000 events/s | 21.0, 21.0, 19.1 | 18.4, 17.8, 18.0 |
| 4 live workers | 26.8, 25.6, 24.5 | **29.9, 28.5, 26.0** |
| 1 live worker | 45.4, 44.6, 57.5 | **55.0, 55.1, 71.5** |
| 125 virtual workers at 1,000 events/s | 133, 153, 176 | **141, 176, 205** |

The lone worker's 10 ns are 0.15% of a core. In the virtual rows each side has its own generator. Today's has stamps of 1 µs and rings that hold a slice, as a live job has, while that of 5d27c27 has 64 ns and rings a quarter
of that size. The first row ran a part of a job into small stores, and up to 4% of its events were still unacknowledged at the end, on both sides.

## How it was measured

The machine was a 32-core AMD EPYC virtual machine at a load of 40 to 150, where one run can take twice as long as the next. Alternating runs told nothing. Running the builds *at the same time on the same core*
and comparing their threads' CPU time gave ratios that repeat within about 5%. `ring_bench` does only the way from rings to segments, with the same rings on both sides, and
its figures below are ratios to 5d27c27. There were no hardware counters.

## The roofline

| step | floor, ns an event | why | now, about |
|---|---|---|---|
| read the ring | 1.3 | 24 bytes that another core wrote, at about 18 GB/s | |
| sort into groups | 0.9 | three scattered stores; we measured 0.30 ns for one, and 0.78 for a bare counting sort | 3.6 for both |
| seqs by link | 0.3 | two scattered stores for every other event | 0.7 |
| summary | 0.8 | a scattered sum for each stretch, and six vector passes | 2.4 |
| ranks, gaps, widths and packing | 1.0 | 3.3 numbers an event, at a cycle each | 2.8 |
| copy and checksum | 0.2 | 2.5 bytes | 0.4 |
| send two copies | 2 | `bare_sender` | 3 |

All floors but the second and the last are estimates. They add up to 6.5 ns, and a core whose sibling is busy takes half as long again. After the grouping the profile is flat: no other function has a tenth.

## Three designs

| | busy: usual rings | rings too small for a slice | sparse | idle |
|---|---|---|---|---|
| 5d27c27: records, then events, then groups | 1 | 1 | 1 | 1 |
| the same with summary and index | 1.34 to 1.38 | 1.43 | 1.19 to 1.26 | 1.14 to 1.17 |
| A. one scalar loop from the ring into paged groups | 1.04 | 1.63 | 1.59 | 1.70 |
| B. vectors copy the ring into columns, which are grouped at the cut | 0.96 to 1.04 | 1.22 to 1.29 | 0.72 to 0.77 | 0.64 to 0.72 |
| C. vectors find routes, and a scalar loop fills paged groups | 0.90 | 1.37 | 0.77 | 0.76 |
| C with all that follows (chosen) | 0.85 to 0.89 | **1.14** | 0.74 | 0.79 to 0.82 |
| the same without AVX-512 | **1.02** | **1.15** | 0.75 | 0.79 |

A lone worker that sleeps between slices is at **1.25 to 1.3**. B and C include the new choice of widths, and leave a sparse paced worker's records in its ring. B is `shipper-columns.patch.xz`, which applies to the
first commit of indexed segments. It is better for idle workers, and worse where the events are.

We expected A to save 4 ns, as the two copies were half of the profile. It had 72 instructions an event. Worse, a ring that is drained before its slice ends then writes twenty streams into cold memory, where the old code wrote one.

## What each further change gained

| change | by itself |
|---|---|
| A ring that needs its room is copied as it is, and grouped when its slice ends | small rings from 1.37 to 1.19 |
| A paced worker's slice waits in a small ring too | most of the step from 1.45 to 0.77 for sparse workers; not measured alone |
| Widths are fitted for all candidates side by side, from a sample summed with vectors | sparse 9%, idle 6%, busy nothing |
| Stamps of 1 µs, not 64 ns | 2.98 to 2.51 bytes an event; 5d27c27 has 3.11 |
| Sixteen narrow numbers are packed at once | 1 to 3% |
| The sizes of all blocks are counted in one call | 2 to 3% |
| Whether a run continues a loop is decided without a branch | the totals of runs from 7% of the whole to 3% |
| Ranks are looked up with AVX-512 byte shuffles | that loop from 5% to 2%; the whole within the noise |
| A slot is the top of its ticket, which spares a store | 0 to 3% |
| The bulk of a segment is copied once, not three times | 3 to 4% |
| Routes take fewer steps | 4% with AVX2, nothing with AVX-512 |
| A visit's misses are prefetched together, and logs swap by pointer | 5% of the whole thread for idle workers |
| A single event stays in registers | `codec_bench` from 27 to 16 ns; 5d27c27 has 13. A relay's sends took that path, and are now merged in bulk, which was not timed |

## What did not work

- We suspected that the host forbids loads to pass stores. A counting sort at 0.78 ns showed that it does not.
- For the lone worker, none of these moved the ratio by more than 3%: prefetching all scratch memory, huge pages for the ring, calling the varint writer instead of inlining it, and
  compiling without vector epilogues. Huge pages for the whole heap gave 8%, which is not a library's choice. Its extra time is spread over some forty small functions that each run once, cold.
- Skipping stretches of plain waits 32 at a time gained nothing.
- Keeping the choice of vectors in a global, not in each thread, gained nothing in a static program. It stayed because it is less code.
- A search for the longest wait that was meant to vectorize did not, and took 5% until it was written as arithmetic.

## What is left

Three fifths of a lone worker's cost is not the encoder. Its thread wakes three times a slice: to cut, and for each acknowledgement. Reading the acknowledgements at the next cut would save about a fifth, by the profile, and so meet the goal.
But the choice of holders goes by how long each took to answer, so that needs the kernel's time of arrival. It was not built.
