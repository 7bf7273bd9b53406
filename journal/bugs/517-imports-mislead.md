# 517: imports misled

**Found by** the tester of answers and a reviewer (models), with `answers/spark_log_lacks_tasks_unsaid`, `answers/spark_applications_are_merged` and published files.
Each test below is in `tests/imports`, and failed without its fix. The fixes cost nothing that could be noticed.

| what showed | cause | fix | test |
|---|---|---|---|
| Tasks vanished from a rolling log with no warning. | A broken last line was ignored in every file, as a running application's has one. | A file that is not the last and ends in a broken event is named. Spark also numbers its tasks without gaps, so the summary now says how many it lacks, whatever took them. | `ARollingFileThatIsCutShortIsNamed`, `TasksThatTheLogLacksAreCounted` |
| Two applications were merged. | Rolling files were grouped by their folder alone. Logs that were joined with `cat` were merged too. | Files are grouped by the application in their names, and a second start in one log is refused. | `TwoApplicationsAreNotMerged` |
| Executors that left as the cluster shut down were "lost". | Only a list of phrases excused a removal. | A removal over a second after the last task, job and query is no loss, whatever its reason. | `AnExecutorThatLeavesAfterTheLastWorkHasHeldNothingUp` |
| A job with one GPU was asked for its other ranks. | Any profile with no meetings was taken for a part of a job. | A lone profile with no calls and no larger world is the whole job. | `AJobOfOneGpuIsNotAskedForItsOtherRanks` |
| ROCm 6.1's collectives were missed. | Its kernel is `rccl_main_kernel`, and the reader wanted `Kernel`. | Either spelling counts. | `TheKernelsOfRcclAreCollectivesHoweverTheyAreSpelt` |

**A threshold moved.** The published profile of one GPU has a loader that idles the device for 28% of its time, and a loader was named only from 30%.
It is now named from 20%. That number is a judgement, made with this one profile in view; a slow rank is named from 10%.

**Wrong guesses.** A broken last line alone is too weak a sign: Spark flushes after whole events, so a compressed file that is cut can end in a whole line.
The count of tasks covers that. Its first message blamed dropped events, but a published log lacks 31 tasks' ends only because the application stopped first.
