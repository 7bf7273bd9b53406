# 1065 and the rest of 1004: a lambda or a table made a new stage in Spark

**Found by** a tester (a model), with `x_spark_names`: a PySpark query with a lambda got six names in six runs. A developer found the tables by reading. A stage with no past is never called slow.

**Cause.** PySpark numbers a lambda's variable afresh each time, and a scan's name holds its table. Both went into the plan's hash.

**Fix.** A name loses a final number that follows an underscore. A scan goes by the columns that it reads instead of its table. A JDBC scan loses its tables' names too, which no test runs.

**Test.** `test_queries_that_differ_only_in_values_share_a_stage` now has eleven queries. It found 17 stages before the fix, on both versions of Spark.

**Cost.** Queries from one call site now share a stage if they differ only in tables with the same columns, or in columns such as `feature_1` and `feature_2`. Reads of different paths already did.

**Left.** A literal that reads like code, such as `acme#1`, still makes a new stage.
