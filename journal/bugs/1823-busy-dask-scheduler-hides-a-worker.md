# 1823: a busy Dask scheduler hid a worker without the preload

**Found by** the tester of the roster, with `busy_dask_scheduler_hides_a_worker.py`. While the scheduler discarded a large graph, 6 of 62 reports were `complete`, though an unrecorded worker ran a task.

**Cause.** The scheduler stood for such workers by a gap in its own events. A timer on its event loop renewed the gap, and its next run ended it.

**Fix.** The scheduler opens a stand-in worker when the first unrecorded worker joins, and ends it when the last leaves. The stand-in begins a gap and records nothing else, so no timer is needed. A server whose adapter fails opens one too, as its abandoned workers are listed only for a minute.

**Wrong guess:** that the stand-in could replace the scheduler's own gap. The script passed, but the verdict went from `unknown` to `stalled` while the scheduler waited for the unrecorded worker, which would have paged. So that gap stays, for the judge.

A vouch for the unrecorded worker was the other way. Every window would then have waited out the grace, and a healthy worker would have been accused of silence.

**Tests.** In `test_dask.py`, `test_no_report_is_complete_beside_a_worker_that_is_not_recorded` and `test_a_server_whose_adapter_has_failed_is_listed_while_it_runs`.

**Cost.** A Dask worker has numbers for 998 threads, in place of 999.
