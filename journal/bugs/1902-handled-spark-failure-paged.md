# 1902: a Spark program that handled a failure and exited with 0 paged

**Found by** a tester (a model), with `spark_handled_failure_pages_after_exit_0`.

**Cause.** The judge forgot a task's failure only if a result followed, and ignored how the driver ended.

**Fix.** A coordinator's clean end makes the job's [fate](../whether-to-page.md) `over`. A failing exit still takes that end back. Before Linux 6.15 the JVM of `python app.py` often cannot read its program's status, and the task's failure was all that paged. There the plugin still takes the program to have failed if its last task threw. That branch was not run, as it needs an older kernel.

**Tests.** `ElasticEnding.ACoordinatorsCleanEndIsTheJobs` and `Kinds.TheManagersWord*`.
