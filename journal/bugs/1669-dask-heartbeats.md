# 1669: a Dask worker that was closed for its heartbeats seemed stopped on purpose

**Found by** a model that compared the adapter with Dask's source.

**Cause.** The adapter took any worker that says it is closing for one that was stopped on purpose, unless it failed hard. A worker also says so when its heartbeat raises, and when its nanny restarts it for missed heartbeats.

**Fix.** Both reasons are losses.

**Test.** `test_a_worker_that_is_closed_for_its_heartbeats_is_lost`.
