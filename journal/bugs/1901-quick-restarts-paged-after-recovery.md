# 1901: a few quick restarts paged a minute later

**Found by** a tester (a model), with `flink_short_blip_pages_after_recovery`. A fault of 7 s made four restarts, and the job paged while it ran at its usual pace.

**Cause.** The verdict stayed `restarting` for 60 s after the last restart, each such second is harm, and a page takes 60.

**Fix.** The verdict ends once the job has run for 5 s more than twice its longest life between those restarts, and after 40 s at most. The count stays for the minute, so a further restart brings it back at once. The first try timed that from the last counted restart, and lost a rank that keeps leaving and returning, as not every return counts. Counting only seconds below the usual pace was rejected: a job that works through the same records until the same failure has its usual pace.

**Test.** `Kinds.AJobThatRunsWellAfterAFewQuickRestartsIsSoonNotRestarting`.

**Cost.** A job with objectives that fails every 45 to 60 s, and meets them in between, no longer pages.
