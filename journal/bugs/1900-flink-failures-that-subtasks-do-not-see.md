# 1900: Flink jobs failed with no page when no subtask saw a failure

**Found by** a tester (a model), with `flink_broken_connection_never_pages` and `flink_paused_taskmanager_fails_job_unpaged`.

**Cause.** The agent takes a broken connection for the doing of whoever was lost, and a TaskManager that wakes after its timeout cancels its subtasks cleanly. So all workers ended, and the job read as ended.

**Fix.** The JobManager's [word](../whether-to-page.md) covers a job that has failed. It missed a loop whose attempts follow within 3 s, so the JobManager also says that the job is down after three starts that each fail within 20 s, until one lasts twice as long as any of those. It names the failure's class. Each restart is a new run, which ended the word at first, so a submission's runs now share the part before a slash.

**Tests.** `Ending.AManagersWordHoldsThroughItsOwnRestarts`, and `test_a_flink_job_that_keeps_failing_*` on real Flink.
