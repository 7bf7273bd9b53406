# A healthy job pages as it starts, or at an epoch's end (510, 520)

**Found** by testers, which are models.

| shown by | cause | fix | test |
|---|---|---|---|
| `answers/relaunch_with_slow_start_pages` | A start-up was excused only in a job with few lessons, and a relaunch inherits them. | A launch is as young as its own windows. Its first outputs end the start-up, and it is then held to the earlier launch's pace. | `StartUp.IsNoHarmInALaterLaunch` |
| `answers/first_barrier_reads_as_a_stall` | A worker that had entered no collective yet was taken to be no member. | Until collectives recur, a busy worker may be on its way to its first. | `StartUp.TheFirstBarrierWaitsForARankThatPrepares` |
| `rebuilt-each-epoch-validates-and-restarts-loaders` | A recess had one operator, and an epoch's end has several. | A recess has all the operators that held up its first time. False alarms fell from 11 of 70 to none. | `Interlude.AnEpochsEndMayGoThroughSeveralOperators` |
| `connectors/flink_healthy_unexplained` | The phase of Flink's timers is excused only while no worker is busier than usual. That usual included the job's first window, of which the work filled a fifth, and nothing is learnt under the false harm. | A second window that is notably busier replaces the first. | `StartUp.AFirstWindowThatIsMostlyIdleIsNoMeasureOfHowBusyTheJobIs` |

The last one depends on where in a second the job begins, which is why it showed only in some runs. A recording of the script had 67 false findings in a row, and has none now.

A checkpoint of over 32 s never became a habit. It does now, if it is punctual and in operators of its own (`Interlude.ALongOneIsAHabitOnlyIfItIsPunctual`).

**Cost.** A relaunch that hangs in a new operator before its first output is a lead for five minutes, as a first launch is. A job's very first checkpoint is still a stop, and pages if it lasts a minute.

**What failed.** Excusing the relaunch's start-up first made a slower version the usual, because the long run passed for the job's step and the past was measured afresh. `StartUp.DoesNotMakeASlowerVersionTheUsual` caught that.
Always replacing the first window lost the one message of a job that then starved.
