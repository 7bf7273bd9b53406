# 326 and 1010: no peer published in place of one with a slow disk

**Found by** the simulation, and again by a tester (a model) with `slow_disk_stalls_fleet`. While one peer's reads hung, its jobs got a report every 12 s.

**Cause.** Other peers leave a group to its first holder while that makes progress. Seals counted as progress, and they need no reads.

**Fix.** For the turn to publish, only reports count as progress.

**Test.** `Fleet.OnePeersSlowDiskMakesNoReportLate` had reports 8.5 s late before.

**Left.** If the reads of only some of a group's jobs hang, the others' reports still hide that.
