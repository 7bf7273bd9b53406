# 301: Restoring a fleet from copies taken in turn lost histories

**Found by** a check of the release (by a model), and shown with `upkeep/fleet_backups_in_turn`. Before the fix, 12 of 40 jobs lost all their reports.

**Cause.** A peer whose copy is later than the ledger's refuses the ledger, and the manual had the operator delete its `reports`. In a fleet those may be all the copies. 403's cause did the rest.

**Fix.** The peer still refuses, until an operator has given up some peer since the disputed report, which most such restores need anyway. It then finds by bisection where each job's history forked,
moves the later reports to `superseded-v1-...`, and joins. Doing so unasked was rejected, as it would hide a ledger that has lost writes by accident.
A peer with no zone that is given up while it runs now counts again without a restart.

## The rest: later reports were set aside

Reports that were published after the ledger's copy stayed on the disk but were not served, and their windows got `silent` reports instead.

**Fix.** A peer that finds the ledger behind its own reports, and on the same chain, makes its last report the job's last in one transaction. The others fetch those in between. A job that the ledger never knew is entered as closed.
That needs no operator, as it loses nothing and must happen before the windows are sealed again. The peer logs a warning. Only a real fork is still refused.

**Cost.** The first window afterwards looks back at no earlier one. A ledger that has lost writes by accident is now mended in this way too, where it was refused.

A peer that started late still set its own aside, until [822](822-823-after-a-restore.md) was fixed.

**Tests.** `CopiesInTurn.*`, and `test_peers_that_were_copied_after_the_members_keep_their_events_and_reports`. Their earlier forms demanded the refusal and the loss of those reports.

## Reports that were only deferred

A fleet's keeper serves a report for up to 12 s before it files it. A backup had those only among its proposals, which a restore did not take.
A peer now files them as it stops. After a crash it files, as it starts, each one that a later proposal names. `FleetHistory.AKeeperFilesWhatItHadDeferredWithoutTheLedger` shows the second.

A copy of a peer that was killed cannot prove that a job's very last proposal was committed, so that one is not taken.
With the members copied last, a job whose keepers were all copied earlier has reports that are in no backup. That is the likely cause of the chains that a tester saw break, and the gap is told.
