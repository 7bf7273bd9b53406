# 305: A recovery while the ledger grows to five

**Found by** its developer (a model), by reading. It has not been shown on real processes.

**Cause.** The roster has five members before etcd has more than three voters. A recovery then started all three old members. If one had an old disk and another lagged, those two could elect each other, and lose committed writes.

**Fix.** Each member now reads from etcd's snapshot and log how many voters it will count on. Two members that are behind never start together if the later of them has three voters or fewer.
That also covers two backups from before the ledger grew, which a later round of recovery could start together.

**The first fix** guessed the voters from which members had no log, and started three after four failed rounds. The old risk then returned.

**The third fix.** If only the latest log knows of a fourth voter, it needs both of the others. They start after four rounds, and only if one has all that it knows to be committed. A backup of the last moments could pass for that, and lose a write.
A member now [knows a copy](822-823-after-a-restore.md) from its own files, and a copy that is behind passes only once an operator has given it up. A disk image still cannot be told. `OfFiveABackupFromTheMomentOfAPromotionNeedsAnOperatorsWord` tests the copy.
`OfFiveADiskImageFromThatMomentNeedsItToo` is the expected failure. Its logs are those with which `OfFiveThatWereStillGrowing*` demands a start, so a fix must learn more than the logs tell, or ask an operator after such a power cut too.

**Tests.** `Recovery.OfFiveThatWereStillGrowingTheLatestLogStartsWithOneOther` and `OfFiveTwoBackupsFromBeforeTheyGrewNeverStartTogether` test the plan. `Supervision.ALogShowsWhetherTheLedgerHadGrown` reads a real etcd's files. The loss itself has never been shown.
