# 626: a paced job that ran ahead was shed on idle peers

**Found by** a tester, with `job_that_runs_ahead_is_shed`. 12 of 32 million events were dropped.

**Cause.** A delivery was timed from the cut, so the wait for the window's span counted as slowness.

**Fix.** It is timed from the slice's end at the earliest.

**Test.** `Backlog.ASliceThatIsCutAheadOfItsTimeIsReadyOnlyAsItEnds`, which fails without it.

**Cost.** None.
