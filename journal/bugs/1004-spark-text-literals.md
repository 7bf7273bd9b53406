# 1004: each text literal made a new stage in Spark

**Found by** a tester of the clients (a model), with `spark_text_parameter_all_clear`. A query ran for tenant after tenant and became four times as slow. All 37 reports were all-clears, as no stage had a past.

**Cause.** A plan's hash took every word without a digit, and Spark prints literals without quotes. The same held for output paths, and for columns that are named after a literal.

**Fix.** The hash takes only what must be code: operations, calls on columns, the columns that are not aliases, and kinds of join. A JDBC scan's name loses its quoted text and numbers, which no test runs.

The plan itself would be exact, but Spark keeps it for a listener only while the query runs. A short query's name would then depend on a race, so I did not try that.

**Test.** `test_queries_that_differ_only_in_values_share_a_stage` runs eight unlike queries for three tenants. It found 24 stages before the fix. The script now gives no all-clear in 37 reports.

**Cost.** Queries from one call site that differ only in aliases, in text or in words such as `AND` now share a stage, as those that differ in numbers did.

**Left.** [Tables and lambdas](1065-spark-lambdas-and-tables.md) were fixed later.
