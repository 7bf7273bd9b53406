# 1922: a Dask cluster that never got a worker was all-clear for good

**Found by** a tester, with `job_that_never_gets_a_worker.py`.

**How it showed.** A client submitted tasks and no worker joined. For 400 s every report said that the job kept up with its input.

**Cause.** The scheduler recorded an ordinary wait, and a backlog that does not grow is no finding in a job with no past. Spark's driver has always named its wait for `a free executor`.

**Fix.** The scheduler waits for the outside system `a free worker` while it has unfinished tasks, none is out, and it has no worker or none that they may run on. That alone changed nothing: the tester's script still had 400 all-clears, and Spark 399 times `unknown` with no page, because a run is overdue only against a past. So such a wait is now a doubt, and after five minutes, which is the longest start, a stall. Dask's then passed for a first checkpoint, which does not page, so that excuse does not apply to it.

**Tests.** `UnfinishedWork.TasksThatNeverGetAWorker*` and `test_tasks_that_have_no_worker_wait_for_one`.

**Cost.** An adaptive cluster that scales up from nothing has no all-clear while it waits, and pages if that takes six minutes.
