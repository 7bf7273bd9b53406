# 1008, 1009, 1015: A peer runs on with a failed disk

**Found by** a tester (a model), on real failing disks.

**1008.** In an idle cluster nothing writes segments, so nothing marked the disk as failed. The peer fetched its unreadable reports, could not write them, and abandoned them after a minute. The cluster was then Healthy, and one more lost disk lost events.
Reports that another keeper has are no longer abandoned. While they cannot be written to a disk that has room, the peer is not ready and its copies do not count.
`UnsoundDisks.OneThatFailsInAnIdleClusterIsNotHealthyUntilItWorks` tests it.

**1009.** Such a peer listed its pins from memory, so they got no second copy, and exports went to it. For pins it now counts as absent, and an export prefers a disk that works. A pin that cannot be opened is set aside.
`AgedOut.APinOnAFailedDiskIsCopiedAgainAndHandedBack` tests it.

**1015.** Once the others had let its oldest reports go, the failed peer took its unreadable files for last copies, and was never drained. The others also kept trying to fetch them.
A peer now says through which window its limits would not keep a job's reports. Files that every keeper has so let go no longer hold up a drain, and nobody waits for them from a failed disk. Replies to a recall have one more field.
`OneThatHasFailedIsDrainedOnceItsReportsHaveAgedOut` was the expected failure. Two more tests cover full budgets, and reports that another peer would keep.
The first of those fails if a store forgets what it has dropped, or if no file counts as aged out. The second guards against too wide a fix, and so passes without the fix.
It fails only if the checks in the mender and in the backfill are both taken out, as either one holds up that drain. So neither has a test of its own.
What a full budget has dropped is known only since the peer's start, so in an idle cluster that has restarted the drain can still wait.
`OneThatHasFailedIsDrainedThoughThoseFullPeersHaveRestarted*` is the expected failure. Without the restarts, its drain ends.
