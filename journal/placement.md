# Placement: by slice, not by worker

**Problem.** A receive must meet its send, and a path must be followed from worker to worker, at 60M to 150M events a
second. Either each peer owns some workers for all time, or each owns all workers for some of the time.

**Chosen: by slice, at 400 workers and at 1,000.** At 1,000 it needs a little over half the CPU and has the path in half
the time, on loopback, which is the kindest network for the other.

## Delivery alone

The first experiment moved bytes and nothing else: two synced copies at 3.5 bytes an event, from 40 source machines to
16 one-core peers, over tunnels that cost CPU themselves. One 20 s run each; times are from a slice's end to its last
acknowledgement.

| load | placement | p50 | p99 | cores in the peers | with the tunnels |
|---|---|---|---|---|---|
| 60M events/s | 100 ms slices | 124 ms | 217 ms | 1.1 | 2.9 |
| | 250 ms slices | 567 ms | 863 ms | 2.0 | 4.1 |
| | by worker | 16 ms | 33 ms | 1.3 | 4.9 |
| 150M events/s | 100 ms slices | 465 ms | 659 ms | 3.3 | 7.8 |
| | by worker | 38 ms | 156 ms | 2.3 | 8.4 |

By worker was smoother, since by slice sends the whole job's burst to one peer. That ruled out longer slices. But it
left out the shuffle that by worker needs, so it settled nothing.

## Both, with the analysis: the first try

`bench/placement` ran both on the real wire, store, codec and timelines, with the owner of a worker's slice as the only
difference. Its first version (commits f93a946 and 7957f49; it builds at the first) had the engine as it was before
tuning. Three runs of 10 s each, alternating, at 400 workers and 12 peers:

| | cores | slice's end to acknowledged, p99 | window's close to stitched, p50 | shuffle | one path through one slice |
|---|---|---|---|---|---|
| by slice | 8.8, 4.7, 4.9 | 56, 49, 57 ms | 1,072, 444, 487 ms | none | under 1 ms, 1 call |
| by worker | 4.8, 4.8, 5.2 | 29, 28, 33 ms | 73, 69, 77 ms | 200 MB/s | 177, 167, 188 ms, about 650 calls |

We concluded that the cores were equal and that by worker could never keep up with the walk. Neither held in the second
try, and the first had been unfair to both. By slice, a peer packed all its receives into a call to itself. By worker,
every hop of a path went back through the one thread that also sent all the job's events.

At 1,000 workers it aborted. We blamed that thread's send queue, and wrote a retry. That was a guess, made because the
benchmark threw away the reason for a failed call. Printed, the reason was `a frame of 42374359 bytes is past the limit of
33554432`: the call to itself. Only by slice failed, and only in the benchmark, since a real peer matches in place.

## The second try, at both loads

Each placement now gets the best form that we could think of.

- A peer matches its own senders' receives in place. By worker, the other waking or sampled receives go to their
  senders' owners, one frame for each peer and slice, and nothing comes back.
- One path goes back through the whole window, over the last message that woke each worker. A peer hands it straight to
  the next, so a hop costs half a round trip.
- Both print the number of matches, a digest of every matched pair, and a digest of every window's path. **They agreed
  in all twelve pairs of runs**, on about 220M matches a run at 400 workers and 550M at 1,000.

The code is `bench/placement` in commit ef2519f. It ran, and builds, on the engine of 1d80422:

    git checkout 1d80422 && git checkout ef2519f -- bench/placement
    cmake -S . -B build -G Ninja && ninja -C build placement
    bench/placement/run.py                        # and again with --directory /dev/shm

A run plays one healthy window of the virtual job for 20 s, on loopback, on an otherwise idle 32-core AMD EPYC virtual
machine. Placements alternate. Each cell has seeds 1, 2 and 3, which gave 63M, 61M and 60M events/s at 400 workers and
155M, 151M and 149M at 1,000. Times are in milliseconds, as median/worst: from a slice's end to its acknowledgement, and
from a window's close for the other two.

| workers, peers | by | cores | acknowledged | stitched | path known |
|---|---|---|---|---|---|
| 400, 12 | slice | 2.3, 2.5, 2.2 | 28/61, 36/75, 30/64 | 220/282, 218/280, 208/251 | 276/358, 275/342, 262/303 |
| | worker | 3.6, 4.1, 3.9 | 18/50, 22/54, 23/54 | 56/71, 64/86, 65/82 | 691/790, 895/1029, 885/1020 |
| 1,000, 32 | slice | 6.4, 5.6, 6.0 | 72/132, 67/107, 74/105 | 600/1030, 562/645, 584/642 | 672/1133, 625/699, 646/711 |
| | worker | 11.1, 11.2, 11.4 | 43/156, 51/152, 51/155 | 99/191, 113/138, 108/132 | 1222/1734, 1423/1692, 1428/1730 |

All peers shared one disk, so we ran each again with the stores in memory. The disk was not what decided. In the third of
these rounds the host kept the machine's CPUs waiting for 36 s in all, against under 3 s in the others, which may explain
its worst figure.

| workers, peers | by | cores | acknowledged | stitched | path known |
|---|---|---|---|---|---|
| 400, 12 | slice | 2.3, 2.2, 2.4 | 19/62, 18/37, 22/64 | 204/274, 184/206, 218/281 | 264/327, 233/262, 277/348 |
| | worker | 3.7, 4.0, 4.0 | 8/43, 9/44, 9/49 | 49/61, 51/64, 52/65 | 685/793, 869/974, 855/941 |
| 1,000, 32 | slice | 6.9, 6.2, 6.7 | 67/224, 60/84, 66/112 | 597/895, 566/662, 618/723 | 650/969, 632/727, 681/788 |
| | worker | 11.6, 11.1, 12.4 | 17/103, 17/55, 21/83 | 74/112, 71/92, 84/104 | 1198/1859, 1271/1686, 1990/2719 |

| | by slice, either load | by worker, 400 | by worker, 1,000 |
|---|---|---|---|
| shuffle, beside 310 or 800 MB/s of delivery | none | 260 to 268 MB/s | 688 to 709 MB/s |
| calls for one window's path | 10 | about 6,400 | about 6,650 |
| that path alone, on idle peers | 44 to 53 ms | 355 to 454 ms | 386 to 578 ms |

## Why by slice

**By worker wins the first half.** Every peer works on every slice, so at 1,000 workers the window is stitched half a
second sooner, and that time grows more slowly with the job.

**It loses more in the walk.** The path changes worker about 7,000 times a window, and each change waits for the last. On
idle loopback a call takes 55 to 90 µs, and under load about twice that. So it does keep up here, but its worst windows
use up the goals of 1 s and 2 s before any report is written. Each further 0.1 ms between two peers would add 0.65 s; at
the round trips of 1 to 3 ms that [our separate machines](../tests/faults/README.md) had, the walk would take 3 to 10 s.
That is arithmetic, not a run. A straggler does not shorten the path much: one trial with a 3x straggler among 1,000
workers still made 5,400 calls. The way out is to send every wait of a slice to one peer, which is placement by slice
again, after a shuffle.

**It costs more.** The shuffle nearly doubles the bytes that peers receive, and by worker is past the budgets of 3 and 8
cores in every run, with only part of a peer's work done. We did not profile how the extra divides among the shuffle, the
walk and the many small tasks. A shuffled receive is the engine's own record of 23 bytes; packing it would save bytes,
but no hops.

**The price of by slice is the burst.** One peer takes and decodes a whole slice, so the time to a stitched window grows
with the job however many peers there are: 0.2 s at 400 workers and 0.6 s at 1,000. On that line it would meet by
worker's loopback time at 2,000 workers or more.

These figures compare the placements and are not the product's. They leave out the ledger, sealing, TLS, look-ups of
sends in other slices, all paths but one, and the verdict. Peers were not confined to a core each.
