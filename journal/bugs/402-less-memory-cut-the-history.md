# 402: One peer with less memory cut everybody's history

**Found by** a tester (a model), with `upkeep/small_memory_erases_history`. With no fault, the history fell from 73 s to 42 s.

**Cause.** A store's fullness counts its index's memory, but peers compared their budgets for the disk. The peer with less memory filled first, and did not count as small.

**Fix.** Peers compare how many bytes they would have on the disk when full, at the present mix of segments.

**A first try fell short.** The peer then shed, and at once took back what it had shed, as "under half full" also went by the disk's budget. It now goes by the same room.

**Test.** `UnequalPeers.OneWithLessMemoryShedsAndLeavesTheFloor` failed before the fix, and with the first try. The cost is that of shedding.
