# 1065 and the rest of 1004: a lambda or a table made a new stage in Spark

**Found by** a tester (a model), with `x_spark_names`: a PySpark query with a lambda got six names in six runs. A developer found the tables by reading. A stage with no past is never called slow.

**Cause.** PySpark numbers a lambda's variable afresh each time, and a scan's name holds its table. Both went into the plan's hash.

**Fix.** A lambda's variable, or a name that begins with an underscore, loses its final number. A scan goes by the columns that it reads instead of its table. A JDBC scan loses its tables' names too, which no test runs.

My first fix took that number from every name. A tester (a model) showed with `spark_numbered_functions_page` that a healthy loop over `model_1` and the dearer `model_2` then paged.

**Test.** `test_queries_that_differ_only_in_values_share_a_stage` now has thirteen queries. With eleven of them it found 17 stages before the fix, on both versions of Spark, and the other two failed with my first fix.

**Cost.** Queries from one call site now share a stage if they differ only in tables with the same columns. Reads of different paths already did.

**Left.** A literal that reads like code, such as `acme#1`, still makes a new stage.

**Undone and restored.** This fix was taken out once, as the Spark demo seemed to fail more often with it. The cause was [1190](1190-a-straggler-that-leaves-its-tasks.md).
