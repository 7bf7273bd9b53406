# 305: A recovery while the ledger grows to five

**Found by** its developer (a model), by reading. It has not been shown on real processes.

**Cause.** The roster has five members before etcd has more than three voters. A recovery then started all three old members. If one had an old disk and another lagged, those two could elect each other, and lose committed writes.

**Fix.** If two members belong to the ledger but have no log, or only a learner's, the latest log is started with one other at a time. That is safe with any number of voters. Three are started only after four such rounds have elected nobody.

**What is left.** A log does not show how many voters there are, so failed rounds stand in for that knowledge. If four fail for another reason, the old risk returns.
Where there are more voters after all, the recovery takes those four rounds longer.

**Test.** `Recovery.OfFiveThatWereStillGrowingTheLatestLogFirstStartsWithOneOther` failed before the fix. It tests the plan, and runs no etcd.
