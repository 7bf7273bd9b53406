# A real job on many machines

**Problem.** Verdicts had been earned on simulated workers and on threads of one machine. We wanted the real synthetic job on a thousand
small ones. [The manual](../docs/performance.md#a-real-job-on-890-machines) has the figures, and [live-verdicts.md](live-verdicts.md) those of the verdicts.

## Three rehearsals found faults in the test

| run | what came out | cause | change |
|---|---|---|---|
| 29 machines | 34 of 90 windows "wrong" | The job was not healthy. A fixed loop took 0.24 to 0.64 s from one machine and second to the next, and the tunnels saturated the cores. | Work is a set amount of CPU time, and the rate is lower. |
| 29 again | 8 wrong: one worker, on 7% of the path at 1.4x | Its machine was a little slower, and held nothing up. This one was ours. | A mild finding needs a real share. |
| 50 | 26 wrong, all one worker; and a straggler on only 3% of the path | That machine was truly ill: an earlier load had taken 75% of its core and about 40% of the others'. And epochs were paced by each machine's clock, so the latest clock held every epoch up. | Worker 0 measures the others' clocks. |
| 50 again, with larger faults | all six faults in 2.2 s at worst; one hot key lingered a third window | The worker was still clearing its backlog. | |

All-to-all sockets would have been a million connections and over 8,000 frames a second from each machine, where about 3,500 had saturated one. So workers
stand in rows of 32, and a third exchange down the columns makes every output depend on every worker. We did not try all-to-all at this size.

## The run

We asked for 1,000 machines and got 893. That left a choice between 1,000 workers with 110 pairs sharing a core, and 890 workers. We ran the first,
guessing that a pair would be at most twice as slow and a 3x straggler would still stand out. Pairs were up to 4.5x slower, since the tunnel shares that core
too, and the job fell 5 s behind. Whichever pair was worst held the path for a few seconds, and injected faults were mostly on 1% of it. Saying nothing was then
defensible, and nobody was wrongly accused. We then ran 890 on the same machines.

Each job showed one fault of ours that no simulated shape had:

- **A slow tail hid the slowest.** A worker at 5.7x the median, on two thirds of the path, was not named, because it did not lead the fourth slowest by as much as
  that one led the median. The slowest of all, at twice the median and a third of the path lost, is now enough.
- **A flooded worker is also slow.** With 3.2x the records, each took 1.5x as long, as it was receiving all the while. Time lost to slowness counted all its records,
  the surplus too, so the two causes tied and the finding flipped between them. In the first rehearsal the same tie advised a restart for ten windows. The
  product of the two now counts for neither.

Neither change moved a score in a fresh round of the accuracy suite, so the suite does not model them; each has a unit test. The second was checked only
there, since we had kept that job's reports and not its events. Its first version applied to uncounted runs too, and took `training-straggler` (converted from ByteDance-Seed/StragglerAnalysis, Apache-2.0) from 1,045 right
windows of 1,058 to 799, which the suite did not notice either. It now needs counted records.

## Left

When all processes start within a second, the first reports are 4 to 11 s late, and in the first job 36 workers missed the grace. The network under these machines is known to delay
first packets by seconds, but we did not show that to be the cause.
