# Runs on many machines

Each question was written down before its cluster was started.

## 1. Does one job of 16,384 workers get whole reports within 2 s at 330M events/s?

On eight cores of one machine, six peers and the load together managed 16,384 workers only at 8M events/s, with reports 5 s late. Generating the full rate alone takes over 20 cores.
So one machine cannot say whether the design is the limit there, or the cores. Twelve peers and sixteen machines for the load, with four cores each, should be enough to tell.

All machines are AMD EPYC virtual machines without AVX-512, whose speeds differ by up to twice. Their network is a user-space tunnel on their own cores, with round trips of 2 ms. Every run had TLS and three zones.

**At `65da2da0`, where a walker gathers its whole slice.**

| load | whole reports | close to report, median and worst | the straggler was named after |
|---|---|---|---|
| 67M events/s | 19 of 19 | 2.9 s, 5.2 s | 5.0 s |
| 330M events/s | 24 of 38 | 30 s, 36 s | never |

The second run also showed that we had given the load too few cores: it fell up to 17 s behind. But the peers were 55% idle, and their logs of each window's steps gave three causes.
Gathering took 5 to 6 s a slice. A seal took 0.6 to 1.0 s, mostly on the main loop, and seals are serial, so a backlog could not clear. And stalled loops made two or three other peers repeat each window.
That led to the pulling walk, the seal from flat lists, and a head start for the first peer in line.

## 2. Do those three changes suffice?

The same peers, with eight cores for each machine of the load.

**At `115e8294`.** These machines had AVX-512. The reports held exactly the events recorded in both runs, and no verdict was wrong.

| load | whole reports | close to report, median and worst | the straggler was named after |
|---|---|---|---|
| stream, 327M events/s | 37 of 37 | 2.7 s, 4.4 s | 5.8 s |
| training, 330M events/s while healthy; a peer lost power at 38 s | 71 of 71 | 13 s, 22 s | 27 s |

The stream took 0.7 cores and 1.1 GB of each peer. Once its start was worked off, reports took 2.0 s: 0.35 s to seal, 0.6 s to ask, 0.5 s to add up and 0.45 s to judge.
In training, each window with the step's collective of all hosts spent 2.4 to 3.9 s in its sequential rounds, and only about two windows were analysed at once.

## 3. Does a real job on 400 machines get its answer within 3 s, also as a peer loses power?

On one machine, 400 virtual workers with a TLS source each get reports in 0.25 s. That says nothing of real clocks, of 400 machines' own noise, or of how often one of them is accused in a healthy minute.
The job needs 400 machines of one core, and three peers have four each.

**At `4ee75dd4`**, for 200 s at 60.0M events/s with `--load 0.2`. All 12,008,721,587 events were acknowledged and reported, and every report was whole. Reports took 0.20 s at the median.
Only the job's first six and its last took over 1 s, as those wait for the grace. A peer lost power at 154 s, in the fourth fault, and no report took over 1 s then. The first peer used 0.26 cores and 250 MB, and the library 1.4% of each worker's core.

| fault | the job's latency | first named after | named for good after |
|---|---|---|---|
| a straggler of 3x | 1.1x | 2.3 s | 8.4 s |
| a hot key of 4x | 1.3x | 10.3 s | never |
| a link 200 ms slower | 1.5x | 2.6 s | 2.6 s |
| a straggler of 3x | 1.1x | 2.2 s | 2.2 s |
| a straggler of 2x | 1.0x | 5.1 s | 9.0 s |

So the cluster met its goal, and the judge did in two faults of five. Machines that no fault had struck were leads in 11 of the 69 healthy windows. Each was losing 38 to 64% of its time to its host.
None was confirmed, and no report advised a restart.

The hot key was no suspect at all, though its worker had four times the records and 75% of the path. A rule excused any extra load while some instance of the operator was twice as slow as its like,
since work may go to the least loaded. Among 400 noisy machines one nearly always is. The rule now excuses only as much load as slow workers have given up. That changed no total of 300 random jobs.
The first straggler's lead lapsed for three windows in which a noisier machine held the path. That is not mended.

## 2,000 jobs, on one quiet machine

At `4ee75dd4`, with the peers on 20 cores of 32 and 20 s measured. These did not go on to separate machines, since one machine already shows a failure.

| load | peers | cores with etcd | close to report: median, p99, worst |
|---|---|---|---|
| 1,000 jobs | 3 | 5.9 | 0.48, 0.68, 0.72 s |
| 2,000 mixed jobs, with a flood, 400 faults and a peer killed | 6 | 13.1 | 0.86, 1.98, 2.98 s |
| 2,000 jobs with TLS | 6 | 8.0 | the first peer never caught up, and events went unacknowledged |

At `c79516d2`, after two causes of that were removed:

| load | cores with etcd | outcome |
|---|---|---|
| 2,000 jobs for 45 s, with stores that filled | 12.5 | Reports took 0.72, 1.06 and 1.30 s, and held every event. |
| with TLS | 14.8 | Every event was acknowledged, and the peers published 67,552 reports. Some took 25 s, and the reader saw only 45,522. |
| with TLS, starting over 15 s in place of 5 | 10.0 | Two peers were not ready at the end, and events went unacknowledged. The reader saw 45,518 reports. |

The reader's stream ends when its peer stops being ready. That it ended after nearly the same count in both runs suggests some fixed limit, which we have not found.

## 4. Does training at 16,384 ranks keep up, now that its walk is cheaper?

The walk fell from 3 s to 0.16 s a window in the engine's benchmark, and more windows may be analysed at once. Only the machines of the second run can carry that load.

**At `9799f63e`**, on machines without AVX-512, with no peer lost. No verdict was wrong.

| load | whole reports | close to report, median and worst | the straggler was named after |
|---|---|---|---|
| training, 330M events/s while healthy | 71 of 71 | 1.5 s, 3.4 s | 10.0 s, which is under two of its slow steps |
| stream, 325M events/s | 42 of 46 | 2.3 s, 4.7 s | 3.9 s |

So training keeps up. In the stream's last seconds one window waited 2 s for a peer, and the job then shed. Its reports said so. We have not found what that peer was doing.
