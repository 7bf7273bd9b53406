# 1941: a finished subtask kept a lost TaskManager on the roster

**Found by** the tester of the clients, with `flink_finished_subtask_on_lost_taskmanager.py`. A TaskManager was killed, and Flink moved its running subtask. Every later report was partial, as a bounded subtask had finished there long before.

**Cause.** A silent process leaves once all its workers have been opened elsewhere, and a finished subtask never is.

**Fix.** The JobManager already had a returning subtask end the finished ones again after a whole failover. Now the first subtask to leave a TaskManager does so for those that had ended there.

The other way was to let a process leave once its unfinished workers have moved. But a process that is only cut off may open an ended worker again, so that would have weakened `complete` for every engine. The JobManager knows.

**Test.** `test_a_lost_task_manager_is_not_listed_for_the_subtasks_that_had_finished_on_it`.

**Cost.** Such a subtask gets one more life, with no work in it, whenever a subtask leaves its TaskManager.
