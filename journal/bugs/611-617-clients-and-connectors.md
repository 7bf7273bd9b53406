# 611 to 617: Flink, Spark, MPI and Java

**Found by** a tester of the clients (a model). Each test failed before its fix, unless that is said otherwise.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 611 | A Flink job that kept failing on its checkpoints got all-clears, and one that failed for good had "ended". | When the JobManager decides on a failure, every task is cancelled, which is a clean end. | The request to cancel carries the failure's class, and each subtask counts it. | `test_a_job_that_fails_for_its_checkpoints_has_not_ended` |
| 612 | A PySpark program that started its own JVM, and died, had "ended". | That JVM exits with 0 when its input closes. | The plugin reads its parent's status as it shuts down. | `test_a_python_program_that_starts_spark_ends_only_if_it_succeeds` |
| 613 | `MPI_Waitany` on 10,000 requests made a job 12 times as slow. | Each call looked up every request. | Over 64, only the requests that complete are looked up. A serial number shows if another thread has reused a handle meanwhile. | `test_a_wait_for_any_of_many_requests_does_not_look_at_each` |
| 614 | `MPI_Test` between pieces of work hid a straggler. | A test of a request that was long done began a run, so the slow rank had more runs of the usual length. | A test that completes nothing begins none. | `test_a_test_that_completes_nothing_begins_no_run` |
| 615, 616 | In Java, events vanished uncounted after a stack overflow, or while another thread read the time. After the former, `close` hung. | A ring was lent by one call and given back by another, and a recorder that found it lent gave up. The job's read lock could be left held in the same way. | Both are now monitors, which the JVM releases itself. | `test_every_event_is_counted_beside_a_reader_of_the_time_and_after_a_stack_overflow` |
| 617 | Under Spark Connect, a slow stage got all-clears. | Its call site is the request, with the session's id. | Such a site is only `Spark Connect`, and the plan tells stages apart. | `test_a_stages_name_has_no_secret_and_no_session` |

**Cost.** Recording in Java takes a monitor in place of one compare-and-set; that was not measured. A wait for any of over 64 requests names no sender until it ends.

**Left of 612.** A program that calls `spark.stop()` before it fails still seems to have ended. So does one whose status is collected at once, before Linux 6.15.

## Names that held the job's data

I looked for the mistake of [470](469-470-dask-adapter-and-the-jobs-data.md) in the other adapters, and found three. Spark Connect's call site may have the query's text. A job's
description in Spark passed for a call site if it ended like an address. And Flink names a `SELECT` by its whole text, and may put literals in operators' names.
The last row's test and `test_a_querys_literals_stay_in_the_job` look for a secret in reports, exports, metrics and the peers' files.
