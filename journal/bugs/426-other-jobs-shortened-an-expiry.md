# 426: other jobs shortened a job's expiry

**Found by** a reviewer and a tester, which are models, and shown by `fleet/cut_off_jobs_skip_windows` and `stalls/starting_jobs_cut_a_dead_jobs_listing`.

**How it showed.** Of 40 jobs that were cut off for 25 s, most had windows with events and no report. A killed job stopped being listed after 9 windows, when 20 healthy jobs started.

**Cause.** To save the cost of dead jobs' reports, the seal cut the lease from 60 windows to 5 once over 16 jobs were silent. It cannot tell a dead job from one that is cut off.
It also took starting jobs for dead ones, since a new job's `empty_windows` begins at 60.

**Fix.** The rule is gone. A seal now depends only on its own job.

**Test.** `Owing.OtherJobsThatAreSilentOrStartingDoNotShortenAnExpiry` failed before the fix. It replaces two tests that demanded the shorter lease, and the oracle no longer allows that lease. Both scripts and their controls pass.

**Cost.** Jobs that die together cost the cluster as much as live ones for 60 s, where they did for 5 s, and count towards its limit of running jobs for as long.
