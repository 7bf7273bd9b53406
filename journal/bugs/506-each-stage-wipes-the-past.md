# Each new stage wipes the past and gives an all-clear (506)

**Found** by a tester, which is a model, with `engines/dask_hung_task_gets_all_clear` and `engines/spark_etl_slow_executor_all_clear`.

**Cause.** When a job on demand passed to other operators, the judge threw away its verdict and nearly all of its past. A slow executor was then learnt afresh in each stage, as one that had always been slow.
A short stage's finished tasks were thrown away too. Its one hung task then looked like a driver that prepares, from which nothing is ever learnt.

**Fix.** What does not depend on the work stays: each worker's cost against its like's, and the evidence and the incident of a slow machine. A stage that has taught nothing yet is measured by the runs that its workers have finished.
A job with no past, in which nothing but one run has gone on for 8 s, is `unknown`. So is a job whose throughput is a third below its worst for a second window.

| recording | right before | right now | false all-clears before, and now |
|---|---|---|---|
| `spark-etl-with-a-slow-executor` | 19 of 66 | 66 | 47, 0 |
| `dask-task-hangs-in-a-short-phase` | 0 of 54 | 54 | 54, 0 |

**Tests:** `Demand.ASlowMachineStaysNamedFromStageToStage` and `Demand.ATaskThatHangsInANewStageGetsNoAllClear` failed before the fix.

**Cost.** The past has one more number for each worker. A healthy first task that runs alone for long is `unknown`.

**What failed.** At first a new stage had a usual run but no usual number of workers, so one hung task stood for the whole stage, and that acquitted the slow executor.
