# 1008, 1009, 1015: A peer runs on with a failed disk

**Found by** a tester (a model), on real failing disks.

**1008.** In an idle cluster nothing writes segments, so nothing marked the disk as failed. The peer fetched its unreadable reports, could not write them, and abandoned them after a minute. The cluster was then Healthy, and one more lost disk lost events.
Reports that another keeper has are no longer abandoned. While they cannot be written to a disk that has room, the peer is not ready and its copies do not count.
`UnsoundDisks.OneThatFailsInAnIdleClusterIsNotHealthyUntilItWorks` tests it. A failed disk that nobody reads or writes is still not noticed.

**1009.** Such a peer listed its pins from memory, so they got no second copy, and exports went to it. For pins it now counts as absent, and an export prefers a disk that works. A pin that cannot be opened is set aside.
`AgedOut.APinOnAFailedDiskIsCopiedAgainAndHandedBack` tests it.

**1015 is open.** Once the others have let its oldest reports go, the failed peer takes its unreadable files for last copies, and is never drained. An operator can stop it and remove it instead.
No fix has been tried. The mender and the backfill should pass over reports that are older than the peer would keep. `OneThatHasFailedIsDrainedOnceItsReportsHaveAgedOut` is the expected failure.
