# 404: A refused rollback emptied the logs of events

**Found by** a tester (a model), with `upkeep/refused_rollback_erases_events`. 5d27c27 refused the upgraded ledger, but had already cut every new log to nothing.

**Cause.** Segments of version 3 went into files that were named as version 1. The old release took what it could not read for a torn write.

**Fix.** The files are now of version 2, and a peer renames those of version 1 as it starts. It also leaves an empty file with that version in its name, for a directory that has no logs.
Every release lists `segments/` before it opens a store or starts its ledger member, so each earlier one stops there. A `static_assert` ties the two versions together.
A segment that has the right checksum and cannot be read now keeps its log whole.

**Cost.** A peer that has started once with this release cannot go back, even if the ledger was never raised.

**Tests.** `Segments.RenamesTheFilesOfAnEarlierVersion` and `KeepsALogOfWholeSegmentsThatItCannotRead` failed before the fix.
`test_what_a_release_stored_outlives_a_crash_an_upgrade_and_a_lost_disk` now covers 2a8abeb7, and tries each release again after the upgrade.
