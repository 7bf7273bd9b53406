# 1803: a dead Spark streaming query got an all-clear

**Found by** a tester (a model), with `spark_dead_stream_gets_an_all_clear`. A bad row killed the query, the program lived on, and every objective read as met.

**Cause.** The plugin ignored a query's end, so the application was an idle cluster.

**Fix.** The driver says that the job is [down](../whether-to-page.md) until a query with that checkpoint or name starts. A job that is down is never at rest. The exception's text stays in the job, as it may hold data.

**Tests.** `Ending.ADeadPartPagesUntilItsManagerSaysThatItRuns`, and `test_a_spark_application_pages_until_its_failed_query_starts_again` on Spark 3.5 and 4.1.

**Cost.** A notebook whose query fails pages, until a query takes its place or the application ends.
