# 507, 509 and 333: a harmed job "kept up", and a finished job paged

**Found by** the testers of answers and of the engines (models). Each test below failed without its fix.
On 400 fresh random jobs, the accuracy figures were those of 2a8abeb7, with two of 5,915 graded windows fewer.

## A stall was accepted (`answers/accept_makes_a_stall_an_all_clear`)

`accept` waited for a stopped job to move only if the stall had a named root. Otherwise it wiped the past, and with no past nothing could be a harm.
The judge now remembers that the job stands still, root or not. An `accept` in the stall's first second still wipes the past, so a job that stands still
with no past is now `unknown`. The first form of that rule also caught a young job with long, uneven steps, and an older test objected; it now spares a job with a run in progress.
The test is `Usual.NorCanAStallThatHasNoRoot`.

## "Keeping up" never looked at the throughput (`engines/dask_third_of_speed_keeps_up`, `answers/elastic_job_without_its_sink_is_fine`)

A job kept up if its paths ended at its input. That also holds where a client submits each batch when the last is done, and where the sink is dead.
A job whose throughput has fallen by a third no longer keeps up if it still reads as much, or if it is mostly at work and has not had its usual rate in this harm.
The last condition keeps a dearer version from paging when its input falls at night. A harm also does not end as `fine` while nothing comes out.
The tests are `Usual.AJobThatDoesLessBecauseItIsSlowerDoesNotKeepUp` and `Elastic.AJobWhoseOnlySinkIsLostStaysHarmed`.

**Cost.** A busy job whose input falls by a third just as a stage becomes dearer now pages. The events are those of the client that waits.

**What is left.** Once the dead sink has expired, the finding is `unexplained`, and no longer names it.

## One retried task made a success a failure (`engines/spark_retried_task_pages_after_success`)

A failure was forgotten only in a window in which every worker worked, and an executor's endpoint never does. A worker that only passes messages on now counts as going on.
That alone was the tester's guess, and it was not enough: the test's retries in a job's last seconds still paged. So in an elastic job, a failure is also made up for
once the worker has lived on and a result has come after it. The test is `Elastic.AJobHasFailedOnlyIfItPutOutNoResultAfterItsLastFailure`.

**What is left.** A sampled frame can still replace the exception's class in the text of a real failure.

## A worker that was written off made the end a crash (`answers/finished_elastic_job_pages`)

Reports list such a worker for a minute. After the others had ended, the paging clock saw no events and one silent worker, and took the job for dead.
It now leaves out the workers that the report itself has written off. The test is `HarmClock.AJobThatCarriedOnWithoutAWorkerIsNotHarmedOnceItHasFinished`.

**That fix caused a bug**, which the next tester (a model) found. A killed driver was written off while its executors finished their queues, and so the job no longer paged.
A worker whose operators nobody else runs is now never written off. The test is `Elastic.AJobHasNotCarriedOnWithoutItsDriverWhileOthersOnlyFinishTheirQueues`.
Its first form passed without the fix, as its driver received nothing and so counted as a source.
