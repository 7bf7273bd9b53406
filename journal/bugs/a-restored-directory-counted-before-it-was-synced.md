# A restored directory counted before it was synced

**Found by** a tester (a model), as a lead. A directory that was restored with `cp` counted towards Healthy, and a power cut seconds later lost it.

**Cause.** A starting peer synced only the files that it could have left unfinished.

**Fix.** It now syncs every log, file of reports and pin that it finds.

**Cost.** Syncing a file that is already on the disk took 0.06 ms on a virtual machine, which is half a second for the default 4 GB of reports.

**Tests.** `Segments.ThatWereJustCopiedFromABackupAreSyncedBeforeTheyCount` and its twin for `Reports` failed before the fix. Pins have no such test.
