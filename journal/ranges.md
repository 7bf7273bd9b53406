# Ranges of workers, and sealing a large job

A slice of the whole job went to one peer. At 330M events/s that is 100 MB at once, however many peers there are.

## The model of a move

The danger in moving a range is that two sets of holders acknowledge one segment, and the fence asks only one of them.

| where the placement is kept | what a move needs |
|---|---|
| In the job's record, with an epoch | Sources, holders and the sealer may each have another epoch. Old holders must be fenced before new ones take anything, which is a protocol of its own. |
| **In the span** | Nothing. A span never changes and no two overlap, so the holders are a function of the segment alone. A party that lacks the span can only wait. |

So the model has three steps, each of which a test checks. A holder says `stored` only if the function names it. A source needs a quorum of those. The fence needs a quorum of every shard of every slice.
In the simulation each peer plans with a rule of its own, so ranges of one or two workers move at most spans. A fence that asks only shard 0 fails at the fourth seed.

The price is that a move takes effect a second or two later. A job that declares many workers is therefore split on a guess, before its first manifest.

Hellos and watermarks all stay in shard 0. Putting each with its workers would have needed a rule for a source with several ranges, and the membership rule did not have to change at all.

The design had ranges of 256 workers. But 400 very busy workers would then be on four peers, which is worse than not splitting. Ranges are now narrowed until there are two for each peer.
Sends are spread over the library's five beats and not smoothly, because workers in lock step all pay for each instant at which any shipper wakes. What spreading gains was not measured again;
a model of one link had cut the 90th percentile of 40 round trips from 45 ms to 1 ms.

## The seal

On twelve machines, sealing a window of 16,384 workers took 0.6 to 1.0 s, mostly on the loop. The peer then missed pings, so others stepped in and did it all again.
Each of 164,000 segments had a node in a map and a vector of addresses, and zones were looked up for each.

Digests by shard would avoid the lists, but attendance and shedding need each segment's events. So the lists stay, and are flat. These are milliseconds of `build/seal_bench`, in three alternating runs:

| step | before | after | by |
|---|---|---|---|
| unpacking the lists | 16 to 24 | 0.8 to 0.9 | one run of bytes for each slice |
| merging them | 27 to 36 | 1.7 to 1.8 | merging runs, with one record of each set of holders |
| sorting them by worker | 15 to 16 | 1.8 | walking the map in step |
| making the manifest | 51 to 58 | 1.8 to 2.0 | sorted arrays |
| taking attendance | 50 to 64 | 42 to 45 | it now runs off the loop |

Counting copies is not in that table. It took 0.1 to 0.3 s on those machines together with the merge, and is now done for each set of holders. Attendance is what is left to flatten.

Peers that stood in during a long wait also all fenced as it ended, and a judge that took over 0.7 s looked like a stall. A claim in the pings for the whole step would cover both, but a peer that
is cut off from the ledger would then hold up any job for 10 s. Instead the first in line gets a head start of 60 µs a worker, and none in a job of under 1,024.

An attempt to compare split and unsplit jobs on sixteen peers with narrow links did not finish on the shared machine, and neither could the load keep pace at 16,384 workers there.
