# Measures that real programs showed to be wrong

The third and fourth drills ([Flink](first-contact-flink-3.md), [Spark, PyTorch and Dask](first-contact-spark-pytorch-and-dask-4.md)) and a run on 493 machines left wrong answers. Most came from a figure that did not measure what its name said.

Each figure below is from one recording, judged before and after. **The changes were made with those recordings in view, so the figures are no estimate for a new program.** Only the simulated jobs at the end were fresh.

## What changed

| Bug | The wrong measure | Now | Before and after |
|---|---|---|---|
| 1507, 1651, 1656 | Where every process has more threads than cores, a run's length is mostly its neighbours' work. The fullest process's workers seemed several times as dear. | Costs are compared without a wait for a core that the process's workers share. The process's sums still judge that wait. | `bookings`: 38 to 3 confirmed healthy seconds, and 13 to 0 wrong restarts. `trends` and `speeds`: 7 and 6 leads to none. |
| 1521 | One rank's extra tokens counted as throughput, though the others only waited for them. | In lock step, a step is larger only as far as it is on most ranks. | The gain of `student` went from 1.25 to 1.91, for a true 1.95. |
| 1522 | A batch's size was allowed for as if its time were in proportion. With a fixed cost, batches that shrink after a backlog seemed a loss. | A batch job has lost only what both its results and its rate of batches have lost. | Two new recordings did not show the bug, so only a scripted job shows the fix. `clicks`: 4 leads to 1. |
| 1524 | Every worker but one was a slot. | A worker that passes messages and has never had a task is none. | Scripted only. |
| 1523 | A fetch from a silent process was no wait for it. | It is. | Scripted only. |
| 1505, 1650 | A new finding took over the age of the job's standing limit, and TCP's trouble was discounted as if it had been there from the start. | Neither is. | |
| 1520, 1662 | A new baseline forgot the network's usual, and a job with no known pace capped the network's harm at nothing. | The usual is kept, and grave trouble needs no measured harm. A stage that a fault has kept waiting is no new work. | `tickets`: a slow card is named in 9.9 s, with no all-clear. `parcels`: never named, to 11.8 s with no all-clear. |
| 1640 | The rules for [noisy crowds](a-culprit-in-a-shedding-crowd.md) needed bursts in a quarter of the windows. On 493 machines they were off about 45% of the time. | They also hold while any worker is in overtime. | See below. |
| 1641 | One overrun instance made the job fall behind, so its whole stage counted as flat out and restless. More records at a rising latency counted as a recovery. | A stage of a job that usually keeps up is flat out only if its typical instance is. A stage is not blamed for the cost of instances that are off the path. | The synthetic job's hot key is `skew` throughout. |
| 1642 | Input was doubted while the readers were held back. | It is not. | `bookings`: 50 and 35 s of `unknown` to none. |
| 1643 | A Spark job learnt its usual from its first second, before any long task had ended. | It waits for those. | 2 to 4 leads in each start, to none. |
| 1644 | A process was not judged by its vital signs once the others had finished their tasks, so the evidence against it lapsed. | It is, while it is under test. | `spark-kmeans`: a rival is named in 2.3 s, where it took 7.3. That finding no longer has a gain. |
| 1645 | A long run that was blocked on the network was a slow worker or a stall in the window in which it ended. | It is the network's victim. | `boilers`: 9.0 to 5.6 s. `cohorts`: 23.5 to 5.0 s. |
| 1653 | A stage's short waits for a core were learnt as its bursts of work, which hid a later fault. | They are not. | |
| 1655 | A silent pipeline was only a doubt for 20 s. | It is a lead from its second window. | `patients`: 20.3 to 8.2 s. It is still not the first suspect. |

The gain now counts against about the last 32 windows, as the usual lags minutes behind a job of long steps that is getting faster (1525). That helped little, and 1525 stays open.

## The crowd

The reports of the 493 machines hold each worker's row, and no events. `tests/analysis/crowd_rows.hpp` makes a job of those rows, which lacks vital signs and links. In that replay, four of four hot keys were named for good from their third or fourth window, where two had been. Live, one had been.
Of 275 calm seconds, those with a `slow_worker` fell from 127 to 85, and those with advice to restart from 8 to 2. A pause still flickers, and one straggler takes 7 s. The change was not run on machines when this was written.

## Fresh simulated jobs

| `accuracy` | Right windows | First suspect | Others |
|---|---|---|---|
| 600 `--mixed` from seed 910000000 | 96.0 to 96.2% | 340 to 342 of 360 | 365 of 373 named and 15 false spells, both times |
| 120 `--crowd` from 920000000 | 97.2 to 97.0% | | 64 to 63 confirmed, and 16 to 15 false spells |
| 16 `--large-crowd` | | 6 to 9 of 10 | Needless restarts fell from 4 to 0. False spells rose from 4 to 5, and two are now confirmed. |
| The same with `--shed 7` | 87.0 to 90.2% | 9 to 10 of 10 | Needless restarts fell from 2 to 1. |

## What got worse

- A Spark job that was recorded with an earlier plugin has 7 all-clears beside a slow card, where it had 5.
- A weak rival that costs `genomes` 18% has 30 all-clears, where it had 22.
- The trace `flink-orders-slow-sink` has 20 of 21 windows right, where it had all.
- The judge grew. No change here deleted a rule.

## What did not work

- Measuring unrest with three instances, and keeping the links' past across a new baseline, changed nothing.
- A gain against the last eight steps was further from the truth.
- The series for a job's pace saturates below 0.36 outputs a second (1646). A finer scale broke the trace `dask-hot-partition-no-records`, so it stays.
- A first count of batches saturated in the same way, which a new recording of `screening` showed.
- A floor under the usual burst made a straggler of `Lookalikes` late.
- 1522 was first put down to an unrecorded wait for the trigger. That wait is recorded.

## A held reader beside other sources

The fix of 1642 let any held reader end the doubt about all sources (1691). In a scripted job, a source with four fifths of the input lost nine tenths of that, and the job was `fine`.

A held reader now ends the doubt only if all sources are held, or the others usually bring under about a fifth of what is read. The second condition ends no doubt that has already begun. Excusing only the held sources would undo 1642, whose test has a small source that falls beside a large held reader. The recording of `bookings` is not in the repository and was not judged again, so some of its `unknown` seconds may be back.
