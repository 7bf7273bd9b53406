# 801 and 803: Dask stages called `alias`, and short tasks that are not recorded

**Found by** a tester of the clients (a model). Both came from earlier fixes.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 801 | After one fused computation, a worker called a whole stage `alias`. A slow worker was missed, or a healthy one accused (`dask_stages_are_called_alias`). | [470's fix](469-470-dask-adapter-and-the-jobs-data.md) kept one name for each prefix, and an alias has its stage's prefix. | Names are kept by prefix and kind of task. | `test_no_secret_is_in_a_report_an_export_a_metric_or_a_stored_file` wants the stage `denoise`. |
| 803 | A cluster that ran only short coroutines, actors' methods or pooled tasks got complete reports, with all-clears or `starved` (`dask_short_unrecorded_tasks`). | [511's fix](511-adapters-that-stop-seeing.md) took any task's end for recorded work, and did not see actors. | Each worker says which kind of work has just ended, and counts its actors' calls. | Two more cases of `test_reports_say_when_only_unrecorded_tasks_run`. |

The cost is that reports stay partial for up to a second after the last such task.

The first test had come to allow a number after any name. It now says exactly which names have one, and that it is a single byte.

My first two programs for 801 did not show it. With `ones`, Dask leaves no alias, so the test passed without the fix. With a random array, both computations had the same keys, and the export had
only `random-denoise` and `alias`, so the test failed with the fix too. No name in that export held any data. The two computations now have different arguments, and the second is not fused.
