# 822, 823: After a restore from copies taken in turn

**Found by** a tester (a model), with `restore_sets_filed_reports_aside` and `restored_export_says_aged_out`.

**822.** The others could seal or salvage a window again in the moment before a peer with later reports had carried the ledger forward. That peer then set those reports aside.
A holder now takes no fence before it has read the ledger, and lists nothing while it carries the ledger forward. A salvage waits for every remaining peer to have read the ledger.

**Cost.** A holder that restarts and cannot reach the ledger no longer answers a fence.

**What is left.** Windows past the restored ledger's plan have new holders, and wait only for the grace of 6 s. A peer that is later than that still sets its reports aside. `CopiesInTurn.AreNotOvertakenWhileTheLastIsSlow` is the expected failure.
No test of the project has been seen to fail without the part that is fixed. The script lost nothing in five restores.

**823.** A bundle has no holes, so an export begins after the last window whose events the backups lack. It said that all before that had aged out. It now compares its beginning with the job's floor, and says that earlier events can be exported apart.
`test_an_export_tells_a_hole_from_events_that_have_aged_out` shows both messages.
