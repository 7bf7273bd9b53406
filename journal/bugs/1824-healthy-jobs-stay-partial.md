# 1824: healthy jobs stayed partial for good

**Found by** the testers of the roster and of the operator's chores. There were four causes.

| script | cause | fix | test |
|---|---|---|---|
| `restore_leaves_spark_like_job_partial.py` | A coordinator forgets a dismissal once it is acknowledged, and a restore lost it. | Each vouch remembers which coordinator last stated it. A watermark of that coordinator's which leaves the vouch out dismisses it. | `LostDismissal.*`, and a mutant of `roster.pml` |
| `dask_run_variable_splits_the_job.py` | The library gave the scheduler `HOLDUP_RUN`, and the scheduler gave its workers its own id. | It passes on the run that is in force. | `test_the_workers_take_the_run_that_the_scheduler_is_given` |
| `new_process_group_stays_partial.py` | A surviving rank kept its run, and the newcomer drew one from the new store. | Every new group agrees on its run. A survivor proposes the one that it has. | `test_a_rank_that_survives_and_one_that_replaces_another_are_one_launch` |
| `launchers_word_is_dropped.py` | A closed job has no window to file a stop under, so it was answered and not stored. | The peer writes the exit into the job's roster. | `Lives.ALaunchersWordReachesTheRosterOfAJobThatHasClosed` |

Only the coordinator that stated a vouch can dismiss it by silence. Spin shows that a successor's list would hide a process that it has not adopted. A provisional watermark does not count either, as it may be older than the vouch.

**Cost.** Each vouch in the ledger is nine bytes longer. A dismissal that is inferred does not say whether the process was stopped on purpose, so the one report that lists it does not mark it `terminated`. A backup that 0.6.0 made does not say who stated its vouches, so a restore of one can still need `holdup dismiss`.
