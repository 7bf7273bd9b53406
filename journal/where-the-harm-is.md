# Where the harm is

All known answers here are model-labelled. "The traces" are 118 recorded and rebuilt jobs, of which the release failed 24.

## The problem

The judge found a slow worker only by comparing costs for each record, one window and one worker at a time. On real jobs that measurement is often absent or noise.
A Spark task counts its records when it ends, and a throttled executor's first task took 15 s. A RocksDB subtask fires timers for seconds without taking a record.
Meanwhile the vital signs, summed by process, were steady to a few percent. In a flat-out Flink job, each healthy TaskManager waited for a core for about 30% of its busy time, and the one with a mild neighbour for about 55%.

## What each change gained by itself

The first two rows were measured as each change was added. The next four come from switching one change off in a build that had all six.

| change | traces that it moved, in right windows |
|---|---|
| An operator that is the only one to count a worker's records is never background work (1310). | false alarms of the healthy flat-out job 15 to 1 of 15; mild quota 10 to 13 of 13; mild neighbour 3 to 11 of 17; firmly wrong windows 48 to 19 |
| A process's losses, summed from its vital signs (`machines.cpp`). | mild neighbour 11 to 17 of 17; one TaskManager with most slots 17 to 25 of 25; throttled executor 28 to 42 of 51 |
| A harm with no culprit goes to the stage on the path (`limit.cpp`). | long-tailed rollouts 0 to 26 of 32; false alarms in short bursts 10 to 1 of 91 |
| A round with too few tasks. | gzip files 2 to 35 of 35 |
| Workers that have lately been slow in turn testify together. | starved loaders 24 to 29 of 29 |
| A stream's stage may be restless whatever its runs and step. | RocksDB stalls 15 to 32 of 32; SQL with a quota 6 to 15 of 21. It cost the warm-up trace 7 more false alarms. |

These came later, from the drills, and were not all measured apart.

| change | what it moved |
|---|---|
| A stage that first runs in a job's first windows is not new, and a new stage stays accused only while the job is harmed. | leads in a healthy paced Flink job, 84 to 2 of 161 seconds |
| A stage that takes the cores gets the excess of the stage that waits for them. | larger records, named for good after 7.9 s in place of 19.9 |
| A restless stream's worker is slow only with its process, and has skew only with a heavy key. | SQL with a quota 16 to 20 of 21 |
| A process whose blocked workers wait three times as long for each moment on a core lacks cores. | its scripted test only, until the next change |
| A process is held to the job's usual loss only while the others use less CPU than it does. The usual had been learnt in the warm-up, when every thread queued. | a rival beside a stalling RocksDB, 1 to 11 of about 20 windows, which still misses the 10 s; its pauses named after 2.1 s in place of 17.5. It cost **one window of a wrong restart,** for real collections in a warm-up that was mistaken for harm. That went with the new measure of throughput. |

The first twelve drills' recordings were unseen data when the first six changes were done. Ten of them could be graded then. The release named 16 of 27 faults in 10 s, and the new judge 19.
Healthy seconds with a confirmed finding fell from 153 to 72 of 1,482, but those with a lead **rose** from 133 to 178, through the "new" stage above. After the later changes, which were tuned on these recordings, the figures were 20, 72 and 96.

| `accuracy --random 1500 --mixed --tell 50 --first-seed 170000000` | release | after |
|---|---|---|
| owed windows that are right | 98.1% | 98.3% |
| new faults named in 10 s, and confirmed | 916, 878 of 939 | 918, 882 |
| windows that name the wrong machine | 89 | 82 |
| false spells in healthy time | 46 | 48 |
| windows with the right `standing` | 99.0% | 98.4% |

I read single jobs of those seeds while working, so they are not fresh, and the table is from before the last change. These were fresh, and have it:

| `accuracy --random 1000 --mixed --tell 50 --first-seed 171000000` | release | after |
|---|---|---|
| owed windows that are right | 94.5% | 96.5% |
| new faults named in 10 s, and confirmed | 560, 528 of 579 | 561, 528 |
| windows that name the wrong machine, and those confirmed | 93, 18 | 90, 15 |
| false spells in healthy time, and those confirmed | 25, 1 | **27,** 0 |
| windows with the right `standing` | 99.6% | 99.9% |

Two known costs remain. In seed 170001289, a process of a paced job has waited for its cores from the start, and is now named for a few windows. And a healthy flat-out SQL job draws three windows of a lead, after one TaskManager got a fifth less CPU time for two.

## Choices

**The stage is named last, in place of `unexplained`.** The harm's own test, its incident and its confirmation stay as they were, so naming a stage cannot page sooner or more often. A stage that goes through the suspects' test waits for evidence a second time, which in steps of 8 s never came.
It is not named after a machine's fault in the same incident, as that harm is a backlog. My first version also named a stage in which nothing had changed, if it was full. That blamed an independent audit for a dead link, and a polling driver for a lost task.

**A rival or the job's own threads.** No event tells how many cores a process has. But a rival takes CPU time from a flat-out process, and own threads do not. I first compared a process with the others, which fails under back-pressure, when the others idle.
I then took any job that did not keep up for flat out, and a paced job in waves got the wrong advice for six windows.

**A wait for a core that was always there** must be gross to count. At a quarter, a simulated job on uneven hosts drew a confirmed restart. Throttling and stops count at a quarter, since nobody has those by chance.

**Too few tasks** is read from the highest partition of the round, so that the tail of a wide round remains skew. A round counts once it has the window's longest task. Before that rule, a window that ended while a round was being dealt lost its skew. A log's idle slots are now workers, as they are in a live job.

**A blocking call in a stage's own code** is a `blocked` stage with its line and `remote` address, and not `slow_dependency`. A drill that dropped a database's index expects the latter, and fails. A sampled address may be one of the job's own processes, and nothing tells the judge which are, so I left the kind alone.

**A job with no outputs is held to its records,** as one in lock step is, when its messages become fewer. Once its only operator counted as work, four messages a second that came by chance made that operator look slow.

## What failed

- Taking a restless stage's means from counted records, in place of time over cost, gained nothing, and added four false alarms to one trace.
- Removing the short memory of a worker that lags lost four windows of `flink-sql-flat-noisy`.
- Removing the rule for stops that no path meets lost nine windows of the SQL job with a quota. The sums by process do not replace it, as they count only busy time.
- Holding back a standing slow worker while a young job's threads all wait for cores delayed the warm-up trace's lead by one window, and was undone. In that trace two subtasks really took 35 times as long for five seconds.

## Rules that were deleted

I switched off 26 rules one at a time, and ran the unit tests. For the 17 that no unit test needed, I also ran the traces and the single seeds of the gate.
Eight were needed by no test and no passing trace. Switched off together, they changed 1,500 random jobs only in whether a fault is `standing`, and six of them left the totals of 392 fixed cases as they were.

Four went: pooling machines that were always slow, crediting a link with diverted work, the allowance for results that come at random, and naming a worker when a stage's dearer instances share a machine. Without the last, `spark-succeeds-after-a-retried-task` passes.
The rule for a lost core in a new phase went with the sums by process. I kept the other four. One is most likely what keeps `standing` right, and three were written for real jobs that no test holds, so my measurements say nothing of them.

The judge is still longer than the release's. Nearly every rule has a test or a seed that needs it, mostly in jobs without vital signs.

## Files (1321)

A task that read its input from outside its executor is compared only with such tasks, and an executor must be slower than the others were *meanwhile*. Either clears the public log, and the second needs no field that only some versions write.
In the public profile the GPU has nothing to run for 77% of the time. A second public profile now has that finding too, at 50%, and a third Spark log has one about stages of one task.

## Tests that were replaced

| test | old | new |
|---|---|---|
| `Lookalikes.AStragglerThatIsANewWorkerEveryFewSecondsIsChance` | only `unexplained`, with no worker | only `slow_operator`, with no worker |
| `WrongKind.ARoundOfOneTaskAccusesNobody` (338), `WakeUps.ASpellSoonAfterARealFaultIsNoFault` (1200) | expected failures | the same expectations, which hold |

## Older bugs

- **338** and **1200** are fixed. The count of slow wake-ups is forgotten once an incident has been over for six windows, so calls that are a few milliseconds slower, with longer breaks, need 20 s again each time.
- **1040:** a worker that is dearer from a new stage's first runs draws no restart unless a sign shows a cause. The adapter still cannot count that shard, so the verdict is a slow worker with `machine_unsure`, and not skew.
- **331, 332, 334 to 337, 339, 340, 342, 345, 519, 812, 965 and 977 are not fixed.** 331 and 977 pull in opposite directions, and arise without vital signs. In 332, a move would regain most of the loss. In 965, a chore has no usual length, and three slow hosts of six look like its stage. 812 needs a change in the MPI adapter.
