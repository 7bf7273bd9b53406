# 1920: a Spark or Dask service whose every batch failed met its objectives

**Found by** a tester, with `failing_batches_get_an_all_clear.py`.

**How it showed.** Each batch threw for 150 s. Between them `progress=40s` was "met, as the job has nothing to do", most reports were all-clears, and nothing paged.

**Cause.** A job was at rest whenever its backlog was empty, and a failed batch empties it. Neither adapter recorded that a result had failed.

**Fix.** Failed work is unfinished work. From the second action or graph that fails in a row, the driver or scheduler tells the time since the first as `held_ns`, until a result is ready. A rest with such work is no rest for the objectives, and its verdict is `unknown`, with that reason. One failure does not count, because it may be of a step that the program can do without.

**Tests.** `UnfinishedWork.ARestAfterWorkThatKeepsFailing*`, `test_queries_that_keep_failing_are_no_rest` and `test_graphs_that_keep_failing_are_no_rest`.

**Cost, and what is left.** A notebook whose last two queries failed has no all-clear until one succeeds, and pages if it has objectives. Without objectives nothing pages, since holdup cannot tell a service from a notebook. One kind of batch that fails beside another that succeeds does not show.
