# 618: a Flink job that failed several times a second was `fine` in some reports

**Found by** a tester of the clients (a model), with `flink_quick_crash_loop_is_fine`: a task throws as it opens, and the restart delay is 100 ms. Two runs had no finding in 19 and in 8 of 38 reports.

**Cause.** Each restart is a launch, and a window analyses only one. A launch that crossed a window's boundary had often failed in its first part, which was set aside. The next window saw only
its workers end. That read as a job that had finished, and began the count of restarts again.

**What failed.** Keeping the run across quick restarts was worse, with no finding in 38 of 38. The likely reason is a second bug, which a scripted job shows: workers that came back in consecutive windows were counted
as one restart, however often they failed.

**Fix.** A launch that follows a failure, whose beginning was set aside, and of which half the workers are over in its first window, is taken to have failed too. A new failure makes a return in the next window another restart.

**Tests.** `CrashLoops.*`, of which two failed before. `test_a_job_that_fails_several_times_a_second_is_never_fine` is no longer expected to fail. The script now has `restarting` in 38 of 38 reports.

**Cost.** A job that fails, restarts within the same second and then finishes within the next is said to have failed. The count of restarts is at most one a window.
