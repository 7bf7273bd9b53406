# 1051: a test of PySpark's exit waited for a report that need not come

**Found by** a run on overloaded cores, in which `test_a_python_program_that_starts_spark_ends_only_if_it_succeeds[0-at-once]` timed out.

**Cause.** The test was wrong. It wanted the ended driver and the ended slot in one report. The slot ends first, while the driver waits for Python's status, and an elastic job's report has no row for a worker
that ended in an earlier window. A program that succeeds and takes 2 s to exit showed the same timeout at the first try, with reports that were right.

**Fix.** The test follows each worker through the reports, and keeps that slow case. It is also as strict again as before [809](804-809-polls-clocks-and-pyspark.md): the slots must be seen to end after a failure too,
and no report may show a failed driver as ended. The exception is a program that calls `stop()` and fails afterwards, where a window may close between the two.
