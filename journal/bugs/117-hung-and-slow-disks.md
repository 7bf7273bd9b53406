# 117: a hung disk, and what its fix did to slow ones

**Found by** the testers of the core and of the readers. The first fixes were made in a sitting whose notes were lost. This is written from its commits, so its wrong guesses are not known.

**117.** A peer stuck in a save stayed current, so it served stale reports and the ledger kept all reports for it. A save of over 5 s now ends that. Its script showed the bug still on one core, which
could not carry the load. On four the sound peers stayed at 225 MiB of 512.

**The fix caused a worse bug**, which a new tester of the core found. A save has a sync for each job. With 56 jobs and 100 ms syncs on every peer, all answered 503 for good.
Now 5 s is the limit for one sync, and 20 s for a round. So the cliff is still there, at 256 jobs and 78 ms. Syncing side by side would move it, but the store holds one lock across the disk.

**A slow or distant peer never caught up**, which the release also had. The ledger keeps reports only for current peers, and a peer became current only after a round in which it had to ask for none.
A round took longer than the ledger's sweep. Now a round that fetches everything counts, sixteen jobs are asked for at once, and the next round may ask again without ceasing to be current.
Keeping the ledger's reports in the laggard's memory was considered; it needs a budget, and fails for large reports.

**A peer with a full disk never drained**, since its pass waited for its own archive. It now uses any peer's.

**Tests.** `ManyJobs.*`, and the steps of `simulate --upkeep` with a hung and a full disk. All four scripts pass. The simulated disk has no time for each sync, so only the tester's script shows the case of 56 jobs.

**Cost.** A ready peer with a slow disk may serve reports that are up to two rounds old.

**Many jobs.** Each job's reports were synced in turn, so all peers answered 503 once jobs times sync time passed 20 s. Up to 64 jobs are now synced side by side (`RealDisk.SyncsTheReportsOfManyJobsSideBySide`).
One `syncfs` would also have waited for pins and raw events, and a shared log would be a new format. A disk that serves syncs strictly one at a time gains nothing.

**Starved peers.** A new tester of the core let two peers run for 30 ms in every 100, and they never noticed that the third's host had gone: a failed ping was ignored if the caller had stalled for 1 s in it, as they always had.
That now excuses one ping in a row (`RollTest.AStarvedPeerNoticesASilentOne`).

**Two leads that are no defects.** Healthy takes a few milliseconds for each retained window after a restart, because it counts that window's copies. Reports do not wait for it, and a summary in place of the count is what 104 was.
Reports age by the newest report and not by the clock, so none goes while no job runs. Going by the clock would delete a last run's results over a weekend, or by a wrong clock, and the released versions kept them. The manual now says both.

## A seal that waited for a hung disk

Upkeep seed 700359, one of the first 9,000 of a fresh run, had no report for 11 s after a disk hung. A seal needed a copy, and neither target was quick: one's disk hung, and the other was slow to answer pings.
It then waited for each in turn, for up to 10 s, and the hung one came first. Now those whose disks keep up come first. `CopyTest.WaitsForAFarPeerSoonerThanForAHungDisk` shows it.
