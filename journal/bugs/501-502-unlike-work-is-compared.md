# A healthy machine is told to restart, as unlike work is compared (501, 502)

**Found** by testers, which are models, with `answers/quiet_partition_is_restarted`, `engines/torch_metrics_on_rank_0_move_machine`, three recordings, and a public Spark log in which tasks fail on both executors.

## Cause

The judge took a worker's time for each record as the speed of its machine, whatever the runs behind that figure were.

| how it showed | what differed |
|---|---|
| The least loaded worker was confirmed as slow, and so was a driver that only polled. | A run has a cost of its own, so a run with fewer records has dearer ones. The excuse for that lapsed once the job looked slower, and less input made it look so. A whole stage had no such excuse. |
| A Spark slot took "193293339x longer per record". | Its first task had not ended, so its records were unknown. They were taken to be one. |
| A rank with a costly batch, and a slot with one failed task, were to be restarted. | The advice was withheld for a single run, and only while the worker's visit was remembered. |
| The core of a rank that computes metrics was slow. | Its backward pass was as quick as ever. Any spared operator that counts records was taken for one that only reads. |

## Fix

`judge/same_work.hpp` says when two measurements are of the same work. Smaller runs that take less time, or that leave nothing unread, are no slowness, in a worker or a stage.
Advice to restart needs six slow runs, counted over the accused workers, unless a vital sign gives the cause. An open run of unknown size has the stage's usual size.
A spared operator with records clears the core once it is a fifth of the worker's usual work. Fewer results are no harm while the sources read as much less and wait as much as ever.

**Tests:** `SameWork.*`. Those of each row above fail against the release.

**Cost:** with runs of a second or more and no vital sign, a restart is advised after six runs and not two. The lead and its confirmation come as early as before.

**Wrong guesses.** Letting any spared operator clear the core failed `WhatChanged.RecordsAreNoHeavierIfOneOperatorTakesThemAsQuickly`, where the operator only reads.
Excusing small runs only in a worker with time to spare missed ranks in lock step, which are always busy.
The first fix excused all smaller runs that took no longer. A tester, a model, showed that this hid a fivefold straggler whose batches a timer cuts: `SameWork.BatchesThatATimerCuts*`.

The Spark log still has leads on single slots whose one task was long. They are `machine_unsure`.
None of its reports advised a restart just after this fix. With later changes to the judge and the importer, five do, for an executor whose collector had taken about half of the last twelve seconds.
They come after its stage has ended, so that advice was stale: a stage's costs outlast it by some steps, and the finding was confirmed only then.
A restart is now first advised only in a window in which the slow operator ran, and none of the log's reports advises one. `SameWork.ARestartIsNotFirstAdvised*` fails without that.
It calls the confirmation directly, because four scripted jobs that were meant to show the bug did not.
