# 427: an upgrade called a finished job crashed

**Found by** a tester, which is a model, and shown by `upkeep/upgrade_calls_finished_job_crashed`.

**How it showed.** A job on 5d27c27 finished two seconds before the peers were upgraded. It then got a minute of reports with every worker `silent`, and `why` said that it had crashed.

**Cause.** The migration takes each worker that had not ended by the last seal for expired. Only a source's statement could change that, and the old library makes none.
The ends in the unsealed windows' segments were ignored.

**Fix.** A life with no source follows its segments: it has ended if the last of them holds an end. A worker that began again, even in the same slice, stays listed.

**Test.** `LegacyJobs.ListOnlyTheWorkersWhoseSegmentsHoldNoLastEnd` failed before the fix. The script passes from 5e0184b, 5d27c27 and 2a8abeb7, and so does its control. It cannot start 12ef6d5.

**Cost.** None. The windows that were unsealed at the upgrade are still partial, as nothing says that their segments are all there.
