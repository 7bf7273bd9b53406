# 2210: the fault checker refused a right report of a relaunch

Fixed. The bug was the checker's, and the product has not changed.

**Found** by a developer who ran `upgraded_slowly_and_the_last_old_disk_lost`, which only the soak plays. It failed with
`wrongly-listed` for workers 0 to 3 in the window of the relaunch: in 4 of 4 runs on main. Neither the upgrade nor the
lost disk matters. With 0.6.0's peers and library, and no fault, the same load failed alike when it was stopped and
relaunched (one run).

**Cause.** The process of workers 0 to 3 is paced and two seconds behind. In one run, in seconds:

| | old launch ends | new launch begins |
|---|---|---|
| workers 0 to 3 | 176.42 | 178.00 |
| the other 20 | 178.42 | 178.47 |

A report analyses one launch, and a new one takes the job only in a window that it begins with all its workers. So window
178 was the old launch's. The new events of workers 0 to 3 were counted, set aside and listed, with `refused_events` equal
to all that was acknowledged. Window 179 began generation 2, and was complete. The checker saw one process that ran
throughout with everything acknowledged, and held that such a worker is never listed. It allowed for two launches only
where both ran the same worker in the window.

It probably began to show when 0.6.0 became the last release (e4d3bad0): an old library that cannot say goodbye excuses
the listing by another rule. That was not tested.

**Fix.** `awaits_its_launch` in `tests/faults/checker.py` allows the listing only if an older launch had events in the
window, the new launch did not begin it with all its workers, and `refused_events` is exactly what was acknowledged. The
scenario's limits, timing, workload and seed are as they were. The five recordings that had failed now pass, as does a
new run.

**Test.** `test_a_new_launch_is_set_aside_until_it_is_whole`. Its right history fails with the old checker, and each of
the three conditions has a history that breaks it alone and is still `wrongly-listed`.

**Second reading** (a model). The first form also excused a new launch that had begun the window with more workers than the
old one still ran, and so should have taken the job by numbers. That is refused again.

**Left.** Such a worker's reason is `silent` with `heard`, which is true of the launch that was analysed, though
the guarantees say that the other launch's workers are `refused`. Only `refused_events` shows the second launch.
