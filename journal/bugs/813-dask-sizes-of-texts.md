# 813: longer texts in a Dask task's frame drew advice to restart

**Found by** a tester of the clients (a model), with `dask_longer_texts_advise_restart`. Each task got a DataFrame of texts, and one shard's texts became four times as long.
All 30 reports said `slow_worker`, and half advised moving the worker. The release said `skew`.

**Cause.** The fix of [469](469-470-dask-adapter-and-the-jobs-data.md) counted 8 bytes for each cell of a frame, so the larger task seemed to be the same work.

**Fix.** A frame is measured block by block. Arrow's arrays tell their bytes, and an array of objects is sampled at even steps. Only exact types are read, so none of the job's code runs.
Looking for the same mistake showed that dicts, sets, arrays of objects, Arrow's tables and all keyword arguments had a constant size or none. They are measured too.

**Test.** `test_an_argument_with_longer_texts_counts_as_more_input` failed before. The script and its control now both say `skew` in 30 of 30 reports.

**Cost.** It reads pandas' private `_mgr`, and was run only on pandas 3.0. An argument of the job's own class, or a categorical column, still does not show how long its texts are.
