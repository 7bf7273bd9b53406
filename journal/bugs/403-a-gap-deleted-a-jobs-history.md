# 403: Returning keepers deleted a job's whole history

**Found by** a tester (a model), with `upkeep/give_up_erases_fleet_history`. A job's three keepers were given up, returned with their disks, and deleted all its reports.

**Cause.** The last report was only in their logs of proposals. The others went on without it, the keepers swept it from those logs, and the store closed the gap by deleting all before it.

**Fix.**
- The store keeps a job's reports as runs with marked gaps. Peers list their runs, copy across gaps, and fill them. Streams, `holdup reports`, exports and the listing's `Holdup-Gaps` tell of a gap.
- A peer that was given up keeps its proposals until it has filed them. It files only those that a later report names, since a proposal may never have been committed.
  A report that goes on with an empty `previous` now has the lost one's digest in its manifest, for that purpose.
- As a gap costs nothing any more, a peer that catches up no longer waits for every other, but only for one that must have had the reports.

**Cost.** Empty `gap-v1-...` files, and one more field in manifests. The chain stays broken where the operator let it go on.

**Tests.** `FleetHistory.KeepersThatWereGivenUpBringBackEveryReport` and `AReportThatIsLostCostsNoneBeforeIt`. `Reports.*` and `Gap.*` cover the store and its readers.
