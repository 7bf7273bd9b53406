# 1812: a job that worked through its input was `stopped` or `starved`

**Found by** testers, with `dask_larger_graph_pages_as_stopped.py`, `job_with_rare_results_pages.py` and `idle_partition_pages.py`.

**How it showed.** Three healthy jobs paged: a Dask graph that was larger than usual, a detector with a match about every 15 s, and a stream with one idle partition that nothing waited for.

**Cause.** An output was the only sign of progress, and any crew's outputs were overdue at twice their longest recent gap. The excuse for a crew with no input was applied to the halt, and not to the search for its root.

**Fix.** `judge/progress.*` has the two other signs, for the judge and the objectives alike. A driver whose unfinished tasks become fewer makes progress, unless it runs a stream. So does a crew whose outputs have no rhythm, while its readers all read and no worker holds work. Its outputs are overdue only after eight times their longest gap and five minutes. Outputs of an elastic job that tell no count no longer give its rate. A real Spark query of 75 times the usual tasks still paged after that, as its results came at 0% of their rate. So while counted results are overdue and tasks get done, the pace is the work that those do at their usual cost. One set, `Symptom::at_ease`, excuses crews in both places.

On the testers' recordings, the wrong reports went from 72 of 119, 190 of 281 and 101 of 141 to none.

**Tests.** `FinishedWork.*`. `ButResultsThatWerePunctualAreOverdue` and `ADeadWorkerAmongRareResultsIsAStall` hold the other side.

**Cost.** If irregular results cease while all input is still worked through, that is a stall only after five minutes. A Dask program that needs ever more tasks for one result is not slower.
