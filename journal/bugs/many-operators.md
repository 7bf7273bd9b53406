# A job with thousands of operators on every worker had no report for a minute

**Found by** the tester of the workers' lives, as a lead: 400 workers that each run 4,000 operators, on 3 GB peers. That is 1.6M instances, where the goal is 2,500.
It reproduced at once. The first busy window took 30 s.

| cause | fix |
|---|---|
| The walk added up its charges in one table of workers times operators, about 170 bytes an entry. It outgrew the quarter of the estimate that a walk is first given, and then the whole. | Runs are charged one worker at a time, and only the largest charges are kept as they come. |
| A walk that was stopped threw away the decoded slice, so each new try decoded it again. A window's walks run one after another. | A slice that is wholly decoded stays so. |
| Numbering a slice's operators sorted every worker's copy of every name. | Each name is sorted once. |
| The judge searched all of a worker's operators by name for each of them. | They are in order, so it bisects. |
| The estimate left out the survey's own list of uses. | It counts them, which adds up to 14 MiB. |

The cost test had missed the first, because its walk mapped every operator to number 0. I first suspected the survey's estimate, which the log's line names.

**Result.** Reports are the same. Before the judge's fix, a busy window took 3 to 8 s on five shared cores. Slices of this shape are reckoned at up to 310 MiB, so they need peers of 2 GB.

**Tests.** `Measured.NoWorkIsStoppedForItsOperators`, `Measured.AWalkThatIsStoppedLeavesItsSliceDecoded` and the shape `many_workers_and_operators` all failed before.

**Left.** A walk with very many short paths through a small slice can still outgrow its estimate, and is then done again with twice as much. Reserving for that would have made every usual slice 80% dearer.
