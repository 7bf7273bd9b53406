# 445: a late job began in windows whose holders had died

**Found by** a tester, with `records/late_job_stalls_on_two_survived_losses`. The job had events acknowledged, and no report.

**Cause.** A job reached back to its first window whatever had become of that window's holders. Two of them had died in turn, so no fence could carry.

**Fix.** A job begins after the last window that lacks a quorum, provided that the present has one. Its first report lists its workers as `missed`. While a holder is overdue but not yet taken for dead, the hello is deferred, for 2 s at most.

Dead peers' seats could instead have been declared vacant. But a peer that is only paused would then be barred from the job for the rest of its boot.

**Test.** `Placed.ALateJobDoesNotBeginInWindowsWhoseHoldersHaveSinceDied`, which failed before.

**Cost.** If two holders are only away for some seconds just as such a job first arrives, it gives up its unacknowledged events of their windows, where it used to wait.

**Left.** A second peer that loses power in the moment before the hello still counts as there, until a ping of it is overdue.
