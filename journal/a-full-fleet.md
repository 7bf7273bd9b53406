# A full fleet: a crowd's start, a lost peer and an outage

**Problem** (1883). With `bench/fleet/run_fleet.py --jobs 2000 --ramp 30 --kill --may-refuse -- --segment-bytes 2GB`, the slowest 1% of reports took 3 to 4.5 s, and 1,200 jobs lost their first seconds. The answer after a long outage in a full cluster had never been timed.

**Outcome.** Two of three runs meet the goal of 2 s, and twice as many jobs start whole as before. But a quarter of the 2,000 are refused, because six event loops do not carry them. The goal of 5 s after 240 s is not shown: one run of 190 s took 6.4 s.

## 2,000 jobs

These are on 32 quiet cores, with six peers, each version in turn with ab6f0911 and on new seeds. No run lost an acknowledged event.

| | slowest 1% of reports | worst | admitted whole | admitted late | refused | wrong verdicts |
|---|---|---|---|---|---|---|
| ab6f0911, first series | 6.7, 5.0, 5.0 s | 7.3 s | 693, 631, 598 | 1,307, 1,272, 1,149 | 0, 97, 253 | 0, 7, 0 |
| c96dcd88, before this work | 0.9, 1.4, 3.0 s | 3.7 s | 515, 509, 522 | 832, 1,079, 1,061 | 653, 412, 417 | 2, 12, 0 |
| ab6f0911, second series | 5.3, 6.5, 6.6 s | 7.3 s | 682, 694, 650 | 1,190, 1,153, 1,208 | 128, 153, 142 | 0, 0, 0 |
| **a0b1dc72, after it** | **1.9, 2.1, 1.4 s** | 2.7 s | **1,107, 1,171, 1,079** | 350, 302, 505 | 543, 527, 416 | 24, 0, 4 |

So the redesign of admission had already bought most of the gain in delay, by refusing jobs. This work doubles the jobs that start whole. Its effect on the delay is within the spread of three runs. The wrong verdicts are among 80,000 a run, and are [not traced](bugs/2180-2182-a-full-fleet.md).

**Where the time goes.** The machine is only 40 to 50% busy. The busiest event loop is at 50% of a core with 1,500 jobs, at 60 to 75% once a peer is lost, and at about 87% once the stores are also full. Reports queue from about 70%.
The loop's profile is flat: a sixth is system calls, a seventh follows every job's records in the ledger, a ninth admits segments, and no function has over 7%. That is 0.33 ms for each job and second on each of six loops. **2,000 jobs need 0.25 ms, or eight peers.**

## The crowd

A log of the admitting peer's figures, once a second, showed three causes. They were mended together, so none has a figure of its own.

| cause | now |
|---|---|
| A new job's reports were counted twice: in the peers' CPU, which made every unit look dearer, and again as committed. | The CPU is divided by the reports that really flowed. |
| The events of a job that had waited came as a backlog, and were taken for its rate, which stopped admission for two seconds. | The seconds that arrived are counted. |
| A new job's first windows queue, which counted as lateness. So the room was held at an early, poor estimate for the whole ramp. | A queue is no lateness in a job's first ten seconds. It still keeps the job from counting as measured. |

With 1,000 jobs in 5 s on 12 cores, 134 were late. Before, 493 of 900 in 6 s were.

**Wrong guess:** that extra reports may count for no more jobs than are committed. More new jobs then gave more room, which `Capacity.MoreLoad*` found once it drew such reports.

**The benchmark flatters.** Its workers open exactly at a window's start, so the first window does not wait out the grace, and a job's cost is known after 2 s. A real job's is known after 8 s. With workers that open a nanosecond later, 157 of 700 jobs were admitted, then none for 6 s, and 319 lost their first seconds. Some first reports took 12.7 s, as a job's grace begins when it is admitted. That was one run, with no old version beside it.
While those 157 waited, each loop was 12% busy, three times their later cost. The profile shows polls: the peers that stand in poll too, and the first windows are not yet grouped.

| option for real jobs | why not |
|---|---|
| Keep the cost from before the crowd until its first reports | It would double the jobs that are admitted unmeasured, and room cannot be taken back. |
| Take the usual cost of storing off the CPU | More jobs could then give more room. |
| Keep jobs in line for longer than six seconds | Their backlogs make reports over 10 s late, which closes the cluster. |
| Let a peer that stands in rest until the grace ends | Not tried. It is the next step. |

None of these was built.

## Even groups

Each peer led ten of the 60 groups, whatever their jobs. With 700 jobs, peers took from 59 to 84% of a core, and the busiest sets the room. After a loss, one peer led 13 groups where 12 is even. With a handful of jobs it was far worse (2112).
A group's first two holders are both sent its segments, so the planner now swaps them where that evens out the jobs. It starts from the last span's order, so that churn moves nothing. The simulated cluster of 2112 admits about 12 jobs in place of 6. Its gain with 2,000 jobs was not measured alone.

| option | why not |
|---|---|
| Count on the busiest peer inheriting less in a loss | It mends the count of 2112, and leaves the peers uneven. |
| Seat the groups so that each pair of peers shares as many | The same function places reports, which an upgrade would then move. |

An even cluster is admitted right to its limit, and the simulation once took 15 jobs where 14 is the bound. A job now needs room for itself, up to that of a usual job, and no longer just any room. That has a price: `FullCells.LeaveRefusedJobs*` failed at 1 of 12 seeds without it, and at 6 of 36 with it.

## From the refused work

| change | here |
|---|---|
| The smaller index of segments, with no limit of 2 million | Taken. 300 jobs leave 3.8 million segments on each of three peers after 240 s. |
| Hash tables, and rests between plans of retirement | Taken. Planning is now 2.4% of a loop with a full store, where that work had measured 26% in another run. With 2,000 jobs a full store still takes the busiest loop from about 70 to 87%, which I did not trace. |
| The quicker reader of numbers and short columns | Taken. |
| `GOGC`, joined transactions and zstd's level | Not taken. They save no time of the event loop, which is the limit. |

A Put also looks for room once a window in place of once a slice, and the grace no longer visits each window of a backlog ten times a second. Each took 9% of a loop behind a backlog. **The CPU for each admitted job is unchanged within the noise,** at 7.3 to 7.6 ms against 7.1 to 7.7.

## An outage

Three peers on three cores were offered 320 jobs, and admitted 260 to 305. All were killed. A straggler began 8 s before their return, and `why` asked five times a second. Three more cores played the jobs. Events were not counted in these runs.

| outage | version | the straggler is named after |
|---|---|---|
| 50 s | c96dcd88 | 4.9 s. A second run, also 4.9 s, shared its cores with something and had 136 jobs. |
| 50 s | all but the hold below | 5.3, 4.9, 5.7 s |
| 50 s | all | **4.0, 3.9, 2.7 s** |
| 190 s | all | **6.4 s**, in one run |

About 1.4 s pass until the outage's windows have a span. Sources must then show that their backlog goes at 2.2 times the pace of time, deliver the present, and have it analysed.

- **The hold.** The analysis of all backlogs competed with that. In a fleet it now keeps to one window at a time for three seconds.
- **A peer was left out** of the whole backlog in two of four runs, since it had not yet answered when the span was planned ([2180](bugs/2180-2182-a-full-fleet.md)).
- **The library** went through every lot of its backlog at every beat, to find one with no span. That was a third of its CPU, and it now goes by spans.

**Wrong guess:** that the peers limited delivery to 2.8 times the pace of time. My one player of 320 jobs was saturated, and in that state an outage of 190 s got no answer in 16 s. With three players and the library's fix, delivery runs at 8 to 16 times, and takes all the peers' CPU. The early answer now queues behind it.

**The backlog's pace.** Once it is delivered, reports came at 1.6 to 1.9 times the pace of time, with the cores 92 to 97% busy. A cluster that is 53% full cannot do much better than 1.9, since a late window costs what a fresh one does. The 1.3 that was reported is likely to have been that limit, the delivery's share, and perhaps a peer that was left out.

## What stands in the way

- Every peer follows every job, on one thread. Beyond 250 jobs a peer, add peers or cells.
- A backlog's Puts and the present's questions share one queue. Holders that paced the backlog [failed before](the-present-first.md#what-failed).
- A small job's early window still takes a dozen round trips, 0.3 s on busy peers.
- Peers that return more than a second apart do not share the backlog.
- 1842 was not attempted. A short job counts in full until its first seal, and nothing tells it from a long one before that.
