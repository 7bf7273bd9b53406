# 804 to 806 and 809: MPI's polls, Java's clock and PySpark's exit

**Found by** testers of the clients (models). All are other forms, or results, of [612 to 616](611-617-clients-and-connectors.md). Each test failed before its fix.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 804 | With five reductions a step, each tested between pieces of work, a slow rank was not named (`mpi_buckets_hide_a_straggler`). | A test that succeeded began a run. The slow rank's tests succeed, so it had more runs of the usual length. | A test that did not wait begins a run only when the program comes round to the same request. A collective's entry still has to divide a run, so starting one now divides every rank's. | `test_polls_that_succeed_begin_runs_only_as_the_program_comes_round`, `test_collectives_divide_the_work_of_a_rank_that_does_not_test_them` |
| | With repeated `MPI_Iprobe`, a fivefold straggler was said to be thousands of times slower. The case had no script. | Each probe that found the same message began a run. | Only the receive does. | The first of those. |
| 805 | `MPI_Testall` on 4,000 requests made a job 2.4 to 2.8 times as slow (`mpi_testall_slows_the_job`). | Each call looked up every request. | It looks up the first that is incomplete, and all only at the end. | `test_a_test_of_all_of_many_requests_does_not_look_at_each` |
| 806 | In Java, readers of the time blocked each other, and a worker's recorder (`java_clock_blocks_threads`). | They shared monitors, which kept the job from being freed. | A reader counts itself in and out within one native call, which no stack overflow can cut short. A close waits for the counts. | `test_every_event_is_counted_beside_a_reader_of_the_time_and_after_a_stack_overflow` |
| 809 | A PySpark program's traceback read as a clean end (`pyspark_traceback_reads_as_ended`), and so did a failure after `stop()`. | The plugin read Python's status before Python had exited. | An exiting JVM waits while its parent is busy. After `stop()`, a shutdown hook takes the driver's end back. | `test_a_python_program_that_starts_spark_ends_only_if_it_succeeds` |

The scripts of 804, 806 and 809 pass, with their controls. That of 805 proved little on crowded cores: it gave 1.3 and 2.2 times, and 1.0 and 1.7 for `MPI_Testsome`.

Beginning no run at any test was rejected. The slow rank of a program that only polls never waits, so it would have had one endless run.

**Cost.** Each Java job leaves one small allocation for good. The JVM of a PySpark program may exit up to about 5 s later, while Python is still busy.
