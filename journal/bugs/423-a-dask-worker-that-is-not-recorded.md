# 423: reports were `complete` beside a Dask worker that is not recorded

**Found by** the tester of the engines (a model), with `engines/dask_unrecorded_worker_false_complete`. A worker without the preload held the job at 12% of its speed, and reports were complete all-clears.

**Cause.** The scheduler knew of the worker, and told only its own log.

**Fix.** While there is such a worker, the scheduler records a loss in every window, so reports are partial. Vouching for the worker was the tester's idea, and was not tried:
by reading, a healthy worker would be accused of silence, and reports would be complete again once the vouch had expired.

**Test.** `test_no_report_is_complete_beside_a_worker_that_is_not_recorded`, which failed without the fix.

**Cost, and what is left.** The report lists the scheduler and not the worker, and the slow job is only `unexplained`. No new tester has tried this fix.
