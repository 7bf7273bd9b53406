# 1802: a Flink job that was down for good read as ended

**Found by** a tester (a model), with `flink_evicted_taskmanager_never_pages` and `flink_failed_redeploy_never_pages`. `flink_cancelled_job_pages`, of bug 1810, is the reverse: a job that was cancelled while it waited to restart paged for ten minutes.

**Cause.** Only subtasks spoke. One TaskManager's SIGTERM looked like the cluster's stop, a deploy that fails has no subtask, and a cancel between two attempts has none to end.

**Fix.** The JobManager [states the job's status](../whether-to-page.md), from its submission on.

**Tests.** `Ending.ADrainedProcess*`, `AFailedRedeploy*`, `AFirstDeploy*` and `ACancel*`, `Kinds.TheManagersWord*`, and `test_managers.py` on real Flink.

**Cost.** The JobManager must reach the cluster, with a job's credentials. Its exit may wait 2 s.
