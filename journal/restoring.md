# Restoring is one command

**Problem.** 0.5.0 guessed that a directory was a copy from a file's inode and birth time. Disk images keep both, so they read as a power cut. The cluster then did not wait for a late peer, and published its windows again.
When that peer came, it set its own reports aside if *any* peer had been given up since, which the manual's own procedure required. So reports went with only a line in a log (822). Five members could also start two old logs that might elect each other (305).

| option | outcome |
|---|---|
| Wait for every peer after every loss of quorum | Rejected before, and again: a power cut beside one dead peer would stop all reports. |
| Wait a while for every peer | A time-out is one more guess. |
| An order to the running cluster | Too late. Windows are published again within 6 s of the start. |
| An option of `holdup peer` | It would stay in a unit file, and turn every later power cut into a restore. |
| **An offline command that marks the directory** | Chosen. The mark goes once a quorum has written `restored` into the ledger. An online backup can later be unpacked by the same command. |

## What the command means

A marked member counts as given up, since to restore a backup is to accept the loss of what came after it. The existing recovery then lets the latest log go on, alone if the others are too old, so copies that were taken in turn need no `give-up`.
The ledger takes no reports until every peer has shown what it has, as before.

## What went, and what stayed

Gone are the inode's check, the bisection for the place of a fork, the setting aside of reports, and the mirror's way of waiting out a refusal.

Carrying the ledger forward stayed. The review counted it among the lines to delete, but copies from different times need it, and so will an online backup. It guesses nothing: a peer has a report, on the ledger's chain, that the ledger lacks.
It also runs without the command, as refusing there would only let the others publish those windows again.

## Without the command

[A later design](restores-have-an-identity.md) asks running jobs and peers. Nothing on the disks can tell, so the cluster may publish windows again before a late peer arrives. That peer then refuses the ledger for good, says why in `status`, and keeps every file. No order to any peer changes that.

**Cost.** The way out is coarser. The operator moves the peer's `reports` away, and it fetches the cluster's. In a fleet, reports from before the fork that only late peers had are then a gap, though the moved files still hold them.
I had expected no gap, as some keeper must have been up for the job to go on. A test showed that this keeper's copy can be older than the ledger's. Restoring again with the command loses nothing.

After a power cut in the moment of a fourth voter's promotion, the ledger now waits for `give-up` too. The logs are the same as those of an image, so the alternative was to risk a write.

## Tests that were replaced

| old | new |
|---|---|
| `CopiesInTurn.AreAllAwaitedByALedgerFromDiskImages`, the expected failure | `LoseNothingSilentlyIfNobodySaysThatTheyWereRestored` has the same story. The late peer must refuse, be named in `status`, and hold each job's last report unchanged. With the command, `AreAllAwaitedByALedgerThatKnowsItWasRestored` applies, which is unchanged. |
| `ThatStartLateSetAsideWhatWasPublishedAgain` | `ThatStartAfterBeingGivenUpRefuseWhatWasPublishedAgain` demands the refusal, and after the remedy the same whole histories, but for a job that no other copy has. |
| `RefuseAnotherHistoryUntilAnOperatorAcceptsIt` | `RefuseAnotherHistoryUntilAnOperatorMovesTheirOwn`. It allows one gap, only after the last report that the members' copies had. That is the cost above. |
| `Reports.ThatAreSetAsideStayOnTheDisk*`, and half of `Gap.TheIncidentsFollow*` | Nothing sets reports aside. `ThatAnEarlierReleaseSetAsideStayUntilTheirWindowsAreRetired` covers the old files. |
| The last lines of `Recovery.OfFiveThatWereStillGrowing*`, and `OfFiveABackupFromTheMoment*` | `OfFiveADiskImageFromTheMomentOfAPromotionNeedsAnOperatorsWord`, and `OfFiveThatWereRestoredFromThatMoment*`. |
| `test_backups.py`, `every_ledger_copied_back_beside_later_reports` | They run the command. Two scenarios no longer delete `origin` to look like images. |

## Copies in turn under a running job

[A tester](independent-check-of-the-roster.md) restored three copies that were taken 8 s apart under running jobs, and no report came again, in 4 runs of 4. The first window after the restore looks up messages in the window before it. That one was published, but some of its slices were only on the two older disks, which lack them. `status` named no peer to give up. The first test had stopped its job, and a second one passed too, until its messages were slow enough to cross windows.

| option | outcome |
|---|---|
| Name the peers in `status` | The operator has already accepted this loss by restoring. |
| Give up every peer at the end of a restore | A fence would then be decided with no answers at all, and drop events that the copies do have. |
| Salvage whenever all peers answer and none has the events | That would also go on past two disks that are only not mounted yet. |
| **Note in the ledger which windows a restore may have cost, and salvage those** | Chosen. It is the path that a give-up takes, so it waits for every peer, and the report says `given_up`. |

`test_running_jobs_go_on_though_no_copy_has_all_of_their_last_events` waited 180 s for Healthy without it.

## A job that only a refusing peer has

`CopiesInTurn.ThatStartAfterBeingGivenUp*` failed after a change of timing. The ledger had never heard of the job `new`, so e carried it to its own last report before it refused the ledger for the other jobs. That is right, since those windows would otherwise be published again. The keepers then held that job's first report and its last, and only e's files, which the operator moves away, had those between. The test had allowed no gap.

I first blamed a placement in which both d and e had the job, and a second reader agreed, but noticed that d had never carried it. That test failed too. It now allows one gap in that job alone, and requires all that d had, e's last report, and that every report that is held is the original. Another reader asked for the first of those.
