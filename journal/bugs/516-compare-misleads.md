# 516: `compare` called 5% "2x", and lost a PySpark stage

**Found by** the testers of answers and of the engines (models), with `answers/compare_rounds_cheap_records` and `engines/spark_stage_renamed_after_15_calls`.

## Cheap records

**Cause.** Reports round `ns_per_record` down to a whole number, so 1.94 and 2.06 ns read as 1 and 2. The test showed the other side too: 1.1 and 1.8 ns read as no change.

**Fix.** `compare` takes the fraction from the operator's busy time, held to the nanosecond that the report gives. A decimal in the report was the first idea.
It would have broken readers that parse a whole number, and would not have helped the reports that are already stored.

**What is left.** If an operator also has runs that count no records, its busy time overstates the fraction, and the figure is again only right to a nanosecond.

**Test.** `test_records_of_a_few_nanoseconds_are_compared_truly`. Two of its four cases failed without the fix.

## The stage's name

**Cause.** PySpark calls the JVM by reflection, and Spark takes the reflection frame for the call site. Java 17 makes the first 15 calls through
`NativeMethodAccessorImpl`, and later ones through a generated class with no file. The importer of event logs had the same mistake as the plugin.

**Fix.** Both use the later name, `<unknown>:0`, from the first call on, in a stage's name and in its shape. It costs nothing.

**Tests.** `test_a_stage_of_pyspark_keeps_its_name`, and `EventLogs.AStageKeepsItsNameWhenTheJvmChangesItsWayOfReflection`.
