# 1262: A new peer holds up the drain of a failed disk

This is open. **Found by** the tester of the operator's tools (a model). 2a8abeb7 ends the same drain in 6 s.

**How it shows.** Three peers have full report budgets, one disk fails, and the jobs end. A fourth peer is added, as a drain demands. The failed peer is then never drained, though no peer has restarted. Stopping and removing it is the way out.

**Cause, by reading.** It is the rest of [1015](1008-1009-1015-a-failed-disk-that-runs-on.md). Unreadable reports stop holding up a drain once every keeper that stays has let them go. The new peer has dropped nothing, and in an idle cluster it never will.

**No fix was tried.** Leaving out the new peer would be a guess, as its budget may have room for those reports. It would have to say what its budget would keep.

**Test.** `UnsoundDisks.OneThatHasFailedIsDrainedOntoAPeerThatJoinedAnIdleCluster` is the expected failure.
