# 1610: a crashed Flink job did not page after a partial relaunch

**Found by** CI, when `test_flink[SIGSEGV]` failed once. The first suspect, the way in which a JVM exits after a crash, was wrong.

**Cause.** Flink needs some seconds to notice that a TaskManager is dead. Meanwhile it launches the job on the dead one too, and then cancels the subtasks that did start, which end cleanly. If that launch lasts long enough to prove the dead process's exit, the job closes on a report of clean ends. Two small Python processes showed that, and so did Flink with its default heartbeat. CI's reports were not kept, so this is the cause by its symptoms.

| option | finding |
|---|---|
| The seal mourns any launch that leaves declared workers unopened. | A job that is cancelled while it deploys would page. |
| The judge uses its count of restarts. | That is forgotten after a minute, and a second partial launch looks like a clean handover from the first. |
| The judge remembers that a whole job lost a worker, until a launch has begun all of them. | Chosen. A stop on purpose does not count, and a cancel, a rescale or ten minutes with no launch forgets it. |

Flink's JobManager now [says so too](../whether-to-page.md), but other schedulers and older agents do not.

**Tests.** `Kinds.AJobIsDownIfItsLaunchesAfterALossEndBeforeAllTheirWorkersBegin` and `test_a_crash_pages_though_the_job_is_then_launched_in_part_and_cancelled`.
