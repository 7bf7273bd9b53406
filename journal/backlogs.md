# A cluster that is behind

This is about the judge of engine 3, which [a new one](judge.md) has replaced.

**Problem.** At 1,000 workers on a disk that could not keep up, reports fell 72 s behind, peers grew to 4.4 GB, and seven verdicts were graded
wrong ([baseline](baseline.md#short-runs-hid-the-disk)). With a silent worker, which holds every window for the 6 s grace, a peer took 3.5 GB against a goal of 2.5.

## The wrong verdicts

Two tries to bring them back had failed: one on a faster disk, and one with the peers starved of CPU. It took a slow disk.
With every sync delayed by 330 ms, 200 workers gave 11 wrong windows of 85, all `slow_network`.

A receive whose send is not found among a sender's recent events is taken to be older than they are, so it is at least that late. But the send had fallen in the
sender's gap. A send that may lie in a gap now gives no bound. The same load then had no wrong window in 339. The accuracy suite had no case in which most processes lose
events at once; it now has one, which found two more faults ([rare verdicts](rare-verdicts.md)).

## Memory

Five things held memory, or time, just when a peer had none to spare.

| what | cause | now |
|---|---|---|
| Pinning an incident, about 800 MB | It held two whole windows, and read all of the earlier one for its last slice or two. | A bundle is written a slice at a time. |
| Decoded slices | Over its budget a peer forgot those that it had surveyed earliest. Their walks come next, so they were decoded twice. | The slice whose turn comes last goes first, and nothing is surveyed ahead beyond three quarters of the budget. |
| Running surveys | Every core could run one, each with its receives in memory. | At most four. |
| Copies for a window's seal | They were made one after another, and again by the peer that stepped in. | Side by side, and once. |
| Surveys that were not begun | A slice was surveyed ahead only at the moment it became whole. With a silent worker that never comes, and a backlog cleared at 1.3 times real time. | It is also done behind a backlog, and after a holder's death. |

On three 8-core machines with TLS and a disk each, at 1,000 workers, single runs:

| | before | after |
|---|---|---|
| largest peer, with a silent worker | 3.3 GB | 2.39 GB |
| the backlog behind its first window clears in | 18 to 27 s | about 11 s |
| the first report after a peer is killed | 6 to 8.5 s | 4.1 s |

After a kill the two peers that were left were bound by their network tunnels, and took 2.85 GB. A later 180 s run on such machines collapsed with no fault: the bare
tunnels then carried 320 to 400 MB/s into a peer, and the host was taking much of the cores' time.

On one machine whose disk sustains only 400 to 800 MB/s for half a minute at a time, three alternating 63 s runs of 4898607 and b3ac4cd gave 4.4 to 4.75 cores
against 3.4 to 3.6, and 3.5 to 3.8 GB against 2.5 to 2.55. Both fell behind, by 13 to 19 s and 15 to 20 s. No change of ours makes a disk take 820 MB/s.

## Allocators

Some of a peak may be the allocator's free lists. Peak memory with one peer paused, on those three machines:

| allocator | GB |
|---|---|
| glibc | 2.7 |
| glibc with one heap | 2.6 |
| glibc, trimmed every second | 2.7 |
| glibc with a low threshold for `mmap` | the cluster collapsed |
| jemalloc | 2.6 to 3.1 |
| mimalloc | 3.2 |
| tcmalloc | 2.4 |

tcmalloc won only that case. It took 2.57 GB against 2.39 with a silent worker, the same after a kill, and 1.32 against 1.22 at 400 workers. So glibc stays, and holdup has no further dependency.

## A change that we took back

Pins and repair also use the disk, so b3ac4cd made them wait while reports were late. It showed no gain, and the independent checker then lost an incident whose events
aged out during the wait ([fault harness](fault-harness.md)). It was reverted in 4f9a93e.

## Many small jobs

The independent check failed `one_job_too_many` on six busy cores: 256 idle jobs fell behind by 0.8 s a second, and 128 never made up for a 15 s pause.
The profile had no hot spot, only tree walks and wake-ups. Each row is one run on a machine with other work, and shows the lag at the start and 30 s later.

| change | 128 jobs after a pause | 256 jobs, no fault |
|---|---|---|
| none | 20 s, 23 s (4 cores) | grows 0.8 s a second (6 cores) |
| A ledger change stirs only the jobs that it names. Before, each woke every job's work, which is quadratic. | 16 s, 10 s (6 cores) | 2 s, 14 s (6 cores) |
| Stand-ins wait longer with more jobs, and each job has only two windows in analysis | 18 s, 14 s (6 cores) | 9 s, 36 s (8 cores, shared by mistake with the last run) |
| In place of that limit, 16 windows a peer in all; and pools wake one thread at a time | 17 s, 1 s (6 cores) | 0 s, 1 s (8 cores) |

We first took the quadratic work for the whole cause. A call graph then showed peers putting four questions to themselves for each one from another peer, where it should be one for two.
We read that as loops so full that pings were late, so that each peer took the others for dead and did their turns too. A limit for each job could not help, as the
total still grew with the jobs. A window keeps its place for a second at most, or two stuck jobs would block all the others. The two changes in the last row were not measured apart.

Answering small slices on the loop itself would save more wake-ups. We did not build it: it helps only jobs as idle as that scenario's.
