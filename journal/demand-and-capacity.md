# Whether a job is harmed: demand, capacity and backlog

All labels are model-labelled. The machine was shared, but every figure here is of a replay or a simulation, and does not depend on its speed.

## The problem, and how we knew

Ordinary Flink and Spark jobs paged while they were healthy (1311 to 1313, 1315, 1316, 1319, 1323). With the release, 24 of 118 recordings and rebuilt situations failed their grade, and 618 of their 2,872 healthy seconds counted toward a page.
Printing each window's records beside its verdict showed that the job's health came from the wrong numbers.

| the judge took | for | so |
|---|---|---|
| the rows that came out | throughput | A top-N job that sped up had "11% of its usual". |
| the rate on a starting backlog | the usual input | A job that had caught up was `starved` for good. |
| a step that it estimated anew in each window | the time over which to take a rate | A job with a trigger of 2 s read 0.58 to 1.67 times its usual at a steady input. Its "keeps up" was defined only for steps of under a second. |
| late results | a fault that goes on | A job that was catching up accused its last busy machine. |

## The design

`judge/measures/` has the totals ([their contract](judge-input.md)), a stream's flow, throughput and latency. `measure_speed` in `symptom.cpp` makes the harm of them in ten lines.

- **Throughput** of a stream is what its readers read, unless a stage may have a queue: it has no time to spare, or messages are not being taken. Then it is that stage's records, in units of input, and never more than has been read. A stage whose records come in bursts does not count.
- **The basis** of the usual is a backlog or demand. The first window of pure demand after a backlog starts the past afresh, by the same way as `holdup accept`. Costs go too, since records are cheaper in the large batches of a backlog.
- **Recovery** is a backlog that shrinks, at the sources or inside the job, at no less than the usual rate. It teaches nothing, begins no mild accusation, and does not page. After 64 s it becomes the basis, so that a backfill is held to its capacity.
- **The cycle** is the time between outputs, once long runs or rests fill much of it. It is remembered, so the horizon no longer flickers. A triangular mean over two cycles has no ripple, where one over three has 9%.
- **A driver's batch** may take longer in proportion to its size while the job still rests. Smaller batches that come as often as ever are less input.
- **An all-clear** names its measures. It is withheld while throughput stays under 70% for another reason than less input, and between two turns of a harm that comes once in a cycle.

## What each change gained

Each row is the difference between two successive builds on the 118 traces, or on the drills' recordings, which no change had been fitted to when they were first graded. Some builds held two changes, and the rows name the trace that only one of them can have moved.

| change | gain | cost |
|---|---|---|
| Throughput by input | The healthy SQL job went from 14 false alarms in 24 windows to none. The unseen drill `leaders-flat-out` went from 127 in 152 to 1. Its gains went from 7.2 and 4.0 to 1.95 and 1.75, for true ones of 1.87 and 1.81. A slow database in one TaskManager is confirmed in 14 windows, from none. | A hot key in an interval join is no longer confirmed: the job works through more input than before, as it is still warming up. |
| The basis | The redeployed job went from 80 false alarms in 80 to none. | Such a job has no past for two windows after it catches up. |
| Recovery | The job that catches up went from 4 false alarms, 3 of them firm, to none. | A mild fault that begins during a recovery waits for its end, or for 64 s. |
| Batches | The two growing Spark streams went from 146 and 198 false alarms to none and 5. The unseen `clicks-paced` went from 20 to 1. | |
| The cycle | Generate-and-train went from 172 false alarms to none. | The long-trigger stream has 2 fewer harmed windows of 100. |
| Bursts | Short bursts went from 13 harmed windows to 7. | |
| Records of a job in lock step, over the same horizon as its steps | The ramp of batch sizes went from 7 false alarms to none, and from 19 all-clears under 70% to none. It replaces `batch_size.*`. | |
| No all-clear beside a loss | All-clears with a throughput under 70% fell from 106 to 65, in a build that also had the batches. Most of those that are left are of jobs with less input, and say so. | A training job with uneven batches has 6 false alarms in 187, from 3. |
| No all-clear between turns | The slow file system and the long rollouts lost their 1 and 3 false all-clears, which are now `unknown`. | Those windows name nothing. |
| A gain wherever throughput was lost | A quota on a paced job got 1.34 for a true 1.35, where it had none. | |

In all, with everybody's changes, so not all of the gain is this work's:

| | The release | Now |
|---|---|---|
| Of 118 traces, those that fail | 24 | 8 |
| False alarms in them | 743 | about 93 |
| Windows that are firmly wrong | 48 | 0 |
| Healthy seconds called harmed | 618 | about 119 |
| All-clears with a throughput under 70% | 118 | 32 |

Two more comparisons are of an earlier build, halfway through the table of changes.
On 15 recordings of drills, false alarms fell from 380 to 123 in 1,911 windows.
On 1,500 simulated jobs (`--mixed --tell 50 --first-seed 170000000`), right windows went from 98.1% to 98.3%, and false spells from 5.94 to 6.20 in a healthy hour.

`user-sql-healthy` fails on its last three windows, where a machine is named. `user-sql-mild-quota` fails as it did in the release.
The files in `public/` were not compared again. Of the new tests, only those that were open bugs have been seen to fail on the release.

## What failed, and wrong guesses

- **A stage's yield as the ratio of two sums.** Buffers spoil it. A rebuilt job read 10,944 records in its first second and worked 3,848, and its throughput then drifted to 0.7. A RocksDB job read 130,000 ahead, and then nothing for 14 s. Snapping the ratio to 1 within a tolerance mended the first and not the second. Now a yield is learnt only while its stage has time to spare, and is 1 until then.
- **Slack in "no more than has been read".** Without it, readers that are held back and read in fits made a healthy job read 0.6. With it from the start, records that multiply were seen up to five windows late. It is given only where the buffers filled unseen.
- **Readers that rest are short of input.** Not if a stage is full: a closed loop looks the same. And a reader that is never held is not resting, if it is the slow stage itself.
- **The step of a triggered job as its whole trigger.** It gave a stable span, but a fault under a long trigger then had 8 false all-clears. The step is now only raised to 2 s.
- **Two cycles for every job.** Steps that are single runs differ by chance, and need three. Cycles of about a second came and went, and each arrival wiped the past.
- **Learning from a part of the horizon.** The first values after a cycle was found were of half a buffer, and a healthy job then read 0.6 for good.
- **The typical worker's records in place of the stage's sum,** so that a hot rank would not hide its own harm. It hid a slow worker whose batches a timer cuts, and did not mend the drill that prompted it, whose outputs count the larger images themselves.
- **Waiting for any long first run before learning** (1196) broke tests of start-ups and interludes. It now waits only for a task whose like have finished.
- **Deleting `began_late`.** Its test failed, so it stays.

## Rules that are gone

The weight of a step and the first size of runs; the excuse for watermarks that merge; the allowance for sources that read all there is; the rule that a backlog confirms no slight finding, and the one for restarts in a job with no results; and three of the reasons for `unknown`.
That is less than was added. The judge has about 12,500 lines with everybody's changes, against a goal of under 10,800. Recesses, lulls, phases and the three trackers of a backlog's growth are the large pieces that remain. No trial without them was made.

## The upgrade

A stored past of engine 7 or earlier keeps its costs and its incident. A stream's first usual input is what its readers usually read. If it was called `starved` or `unexplained`, it starts afresh once it is seen to have caught up, so the old false page ends.
A job in lock step that is well drops its rates, as those were weighted by its batches. One that is harmed keeps them, and if its batches had grown it will read as slower until it is accepted.

## Smaller bugs

| bug | fix | test |
|---|---|---|
| 967 | While input is worked through and no result comes out, a place with most of its time to spare gains no evidence. | `SameWork.ASourceWithTimeToSpare*` |
| 1003, 1122 | An asker that was already waiting for its late answer while the usual was learnt has a usual of its own. | `Replies.ThatWereAlwaysSlowForOneDoNotHideAnother`, `Replies.ThatAreSoSlowForOne*` |
| 1195 | None was needed: the sinks' records are part of the throughput once messages are not taken. | `Elastic.AJobThatHasLostTwoOfItsThreeSinks*` |
| 1196 | For its first three windows, a job learns nothing while a task outlasts its like. | `LeftTasks.AWorkerWhoseTasks*`, `LeftTasks.NorIsOne*` |
| 1197 | Calls of 30 ms or more that have doubled since the job was young are named, though there is time to spare. | `WakeUps.LongCallsThatGrowByDegrees*` |
| 1323 | A flat-out elastic job that is a third faster after a rescale learns its rates afresh. | `Elastic.AFaultSoonAfterScalingUp*` |

All but the last were expected failures, and only that mark was removed.

## Tests that were changed

| test | was | is | why |
|---|---|---|---|
| `Stall.ARunIsNotEndlessWithinItsClocksError` | `none` | `unknown` | Its point is that the worker is not accused. The job has sent nothing for 1.5 s, so an all-clear would stand beside a loss. |
| `Troughs.PunctualBatches*` | The text never has "backlog". | It never says that one grows or is worked off. | Each all-clear now names the backlog among its measures. |
| `test_a_hot_key_in_sql_is_named` | Confirmed from window 14 on. | Named in the same windows. A new test says that it is never confirmed, and that every six seconds of the fault hold more records than the six before it. | The loss was in rows, since the key matches nothing. The release's own throughput was mostly above 1 from window 16 on. This is a weaker answer if the job would have been faster still, which the recording cannot show. |
| `test_a_job_that_a_hot_key_has_slowed_is_not_fine` | From window 8. | From window 9, and window 8 must have more records than each of the two before the fault. | Window 8 reads 0.78, and the healthy window 6 reads 0.77. |

The first two were read by someone else. The last two have not been.

## What is left

- The drill on RocksDB pages while it is labelled healthy. Its rate really falls from about 10,000 to 3,000 records a second after its first ten seconds, so its usual is its warm-up's.
- A source that tells neither a backlog nor event times still cannot be told from an outage once it has caught up.
- The harm of a hot rank is too low where the job counts its extra records as results: gains of 1.14 and 1.13 for 1.96 and 1.44.
- A Flink job of independent pipelines that loses half of its workers for good is `unknown`, and never pages.
- 341, 343, 346, 960, 963 and the rest of 1027 were not tried. 344, 348, 1002 and 1121 need measurements from adapters.
- A report has no figure for capacity, or for the cost of a record in the whole job.
