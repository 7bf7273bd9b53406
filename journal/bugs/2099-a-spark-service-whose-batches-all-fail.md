# 2099: a Spark service whose batches all failed did not page

**Found by** the author of [1920](1920-failing-batches-meet-objectives.md) (a model). Shown again with a query that failed every 5 s: after 366 s of that it had no harmed second, and some reports were all-clears.

**Cause.** Failures paged only through objectives, since two of them do not tell a service from a notebook.

**Fix.** Their going on does. From the tenth action that fails in a row, the driver says that the job is down. It stops at a success, or when the failures pause for twice their mean interval and at least 10 s. A notebook's loop that fails quickly is down for some seconds, and does not page.

**Test.** `test_a_spark_service_is_down_while_all_its_batches_fail`.

**Cost, and what is left.** Such a service pages after a minute whatever its objectives allow. One with a batch an hour needs ten hours, so it still needs a `progress` objective. Dask's scheduler says no such thing, which is open as 2191.

**Dask with no worker.** The last change for [1922](1922-dask-with-no-worker-is-all-clear.md) had not been run live. It was now, and the job paged after 361 s, as designed.
