# 1195 to 1197 are open: lost sinks, tasks that were always long, and calls that creep

Testers (models) found them, and showed each on real processes. None comes from the last fixes. No fix has been tried, as there was no time left for a tester to follow one, and about half of the judge's last fixes broke something else.

## 1195: an elastic job that has lost most of its sinks gets all-clears

In `elastic_lost_sinks_all_clear`, two of three sinks crash and what is sent to them is lost, so a third of the results come out. The job never pages. Once the two have expired, 53 of 53 reports were `complete` all-clears, and the first of them showed a throughput of 0.33. 2a8abeb7 does the same.

**Cause, by reading.** An elastic job carries on without workers that it has lost, unless they are half of it or its results have all but stopped. Nothing counts the messages that still go to a worker that has expired. A job that declares its workers is answered rightly.

`Elastic.AJobThatHasLostTwoOfItsThreeSinksGetsNoAllClear` is the expected failure.

## 1196: a worker whose tasks have always taken seconds pages

In `straggler_from_the_start_pages`, one worker's tasks take 2.4 s from the start, and the others' 0.3 s. It is the right worker, but the finding should be `standing`, and 4 of 4 jobs paged. In `accept_does_not_end_a_long_task_straggler`, 2 of 4 such jobs paged again after `holdup accept`.

**Cause, from the verdicts.** The job has a past after two windows, before the first long task has ended. That task is then a new fault, and a run that is overdue. Nothing is learnt under a finding, so 0.3 s stays the usual. An `accept` begins the past afresh, and the same happens.

`LeftTasks.AWorkerWhoseTasksHaveAlwaysTakenSecondsIsNoHarm` and `LeftTasks.NorIsOneThatHasBeenAccepted` are the expected failures.

## 1197: long calls that grow by degrees become the usual

In `long_calls_that_creep_all_clear`, a database's calls go from 16 to 49 ms in two minutes, which nearly triples a stream's latency. All three jobs got only all-clears. The same change at once is named.

**Cause, by reading.** No window is far enough from the usual to be suspicious, so each is learnt. `WakeUps.LongCallsThatGrowByDegreesAreNamedToo` is the expected failure.
