# Placement: by slice, not by worker

**Problem.** A receive must meet its send, and a path must be followed from worker to worker, at 60M to 150M events a
second. Either each peer owns some workers for all time, or each owns all workers for some of the time.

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

## Both, with the analysis

`bench/placement` (commits f93a946 and 7957f49; it builds at the first) runs both on the real wire, store, codec and
timelines, with one function, the owner of a worker's slice, as the only difference. By worker, each waking or sampled
receive goes to its sender's owner to be matched, and a path makes a call whenever it reaches another peer's worker. It
plays one recorded window of the virtual job for 10 s, on loopback, with the engine as it was before tuning. Three runs
each, alternating, at 400 workers and 12 peers:

| | cores | slice's end to acknowledged, p99 | window's close to stitched, p50 | shuffle | one path through one slice |
|---|---|---|---|---|---|
| by slice | 8.8, 4.7, 4.9 | 56, 49, 57 ms | 1,072, 444, 487 ms | none | under 1 ms, 1 call |
| by worker | 4.8, 4.8, 5.2 | 29, 28, 33 ms | 73, 69, 77 ms | 200 MB/s | 177, 167, 188 ms, about 650 calls |

The first run by slice was also the machine's first, which may explain it. At 1,000 workers and 32 peers a call in the
experiment failed in each of three runs, probably on its one sender's full queue, so that load has no comparison yet.

We expected the shuffle to cost by worker its CPU. It did not: the cores are equal, and it stitches six times sooner,
because every peer works on every slice. It does add 200 MB/s to the 310 MB/s of delivery.

What decides is the walk. One path changes worker about 6,500 times a second in this job, and each change is a round
trip that depends on the last. A window's walk takes 1.7 s even on loopback, so it can never keep up, and our first
version of the experiment died of exactly that backlog. The way out would be to send every wait of a slice to one peer,
which is placement by slice again after a shuffle.

**Chosen: by slice.** Its price is the burst. A slice is delivered to, and decoded by, one peer, so the time to a report
grows with the size of the job however many peers there are.
