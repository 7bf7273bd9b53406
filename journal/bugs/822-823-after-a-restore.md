# 822, 823: After a restore from copies taken in turn

**Found by** a tester (a model), with `restore_sets_filed_reports_aside` and `restored_export_says_aged_out`.

**822.** The others could seal or salvage a window again in the moment before a peer with later reports had carried the ledger forward. That peer then set those reports aside.
A holder now takes no fence before it has read the ledger, and lists nothing while it carries the ledger forward. A salvage waits for every remaining peer to have read the ledger.

**Cost.** A holder that restarts and cannot reach the ledger no longer answers a fence.

That left a time-out to decide. Windows past the restored ledger's plan waited only for the grace of 6 s, and a peer that was later still set its reports aside.

**The second fix.** The ledger now knows that it was restored. Each member records the inode and birth time of a file of its own, which no copy shares. A recovery that starts a copy, or goes on without logs that were given up,
writes the key `restored` before it serves anything. So does a peer that finds itself ahead. Nothing is sealed or published until every peer has carried the ledger forward, or has been given up or removed. `status` names those that are awaited.

Waiting for all peers after every recovery was rejected, as a power cut beside one dead peer would then stop all reports.

**Cost.** After a restore, a peer that is gone must be given up. Peers' messages have three more fields, and the ledger has one more key.

**What is left.** Disk images keep their inodes. If the members are restored from images that fit together, and every peer with later reports is late, nothing tells that from a power cut.
The disks are then the same in both cases, so only waiting for every peer would help. `CopiesInTurn.AreAllAwaitedByALedgerFromDiskImages` is the expected failure.

**Tests.** `CopiesInTurn.AreNotOvertakenWhileTheLastIsSlow` was the expected failure. `AreAllAwaitedByALedgerThatKnowsItWasRestored` is new, and `test_backups.py`, which now starts the later copies late, failed before the fix.

**823.** A bundle has no holes, so an export begins after the last window whose events the backups lack. It said that all before that had aged out. It now compares its beginning with the job's floor, and says that earlier events can be exported apart.
`test_an_export_tells_a_hole_from_events_that_have_aged_out` shows both messages.
A tester (a model) found that it still said so when a pin near the job's start stood in (1014). The range that was asked for is now compared with the floor in that case.
