# 607: One unreadable etcd log kept the cluster down

**Found by** a tester (a model), with `t-ops/unreadable_ledger_log_keeps_cluster_down`. All three peers restarted, and one could not read its member's log. There were no reports until `admin give-up`.

**Cause.** The read error escaped from `read_log_end`, so that member's answer failed, and with it every round of recovery.

**Fix.** Such a log counts as damaged for that round. It is also marked unreadable, because a log that shows no election would otherwise allow a new ledger to be founded over it.

**Cost.** Like a damaged log, it uses up the one old or empty disk that a recovery can bear.

**Tests.** `Supervision.RecoversWithoutALogThatCannotBeRead` failed before the fix. `Recovery.FoundsNothingOverALogThatCannotBeRead` covers the mark. The script passes, also with `--control`.
