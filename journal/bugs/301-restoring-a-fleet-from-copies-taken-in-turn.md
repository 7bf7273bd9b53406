# 301: Restoring a fleet from copies taken in turn lost histories

**Found by** a check of the release (by a model), and shown with `upkeep/fleet_backups_in_turn`. Before the fix, 12 of 40 jobs lost all their reports.

**Cause.** A peer whose copy is later than the ledger's refuses the ledger, and the manual had the operator delete its `reports`. In a fleet those may be all the copies. 403's cause did the rest.

**Fix.** The peer still refuses, until an operator has given up some peer since the disputed report, which most such restores need anyway. It then finds by bisection where each job's history forked,
moves the later reports to `superseded-v1-...`, and joins. Doing so unasked was rejected, as it would hide a ledger that has lost writes by accident.
A peer with no zone that is given up while it runs now counts again without a restart.

**What is left.** Reports that were published after the ledger's latest copy are kept on the disk but not served, since the ledger publishes those windows again.

**Tests.** `FleetHistory.IsRestoredFromCopiesThatWereTakenInTurn`. `test_peers_that_were_copied_after_the_members_keep_their_events` now deletes nothing.
