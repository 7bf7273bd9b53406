# What is said of a job that is down

Both were left by earlier fixes of this round, each of which had mended one place.

## It pages, and is said to have ended

**Found by** the tester of files and answers. A job failed and stayed down. Its alert fired, but `top` and the page did not list it as in trouble, and `why` said "The job has ended".

**Cause.** The alert's clock had learnt that a failure is a second way to be down. The list of jobs still told only of the first, silence.

**Fix.** `/api/v1/jobs` has `failed`, from the same function as the clock, and all three readers show it.

**Tests.** `test_a_job_that_failed_and_is_down_is_not_said_to_have_ended`, seen failing, and `Routes.TheListOfJobsSaysWhichAreDownAfterAFailure`.

**Left as it is.** Without `--job`, `why` answers for the one job that is running, and names it. The manual says so, and the alert asks for `--job`.

## Its export has no events

**Found by** the tester of the core. A job crashed and was started again. Once the first run's events had aged out, an export of the time around the crash held only silent windows, though the incident was pinned.

**Cause.** "Only silence is left" was read from the last window in which the job was ever heard, and the restart moved that.

**Fix.** It is read from the reports of the range itself.

**Test.** `Export.OfACrashedJobIsItsPinOnceOnlyItsSilenceIsLeft`. Its new lines at first passed without the fix, because they asked before the index had seen the restart.

**Cost.** None.
