# 815: A peer whose disk had failed was never drained

**Found by** a tester (a model), with `failed_disk_is_never_drained`. It came with the fix of 606, and no release had it.

**Cause.** A drain waited for all damage to the peer's reports to be mended, and mending ends with a write to its own disk.

**Fix.** Damage holds up no drain while a keeper that stays gives those reports.

**Test.** `UnsoundDisks.OneThatHasFailedIsDrainedIfOthersHaveItsReports`, which fails without the rule.
