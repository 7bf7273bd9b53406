# A pin is kept twice or not at all

**Problem.** Once quotas were full, a tenth to a fifth of the pins had one copy, under Healthy (1161). The plan of copies had also grown lists of what was lent and borrowed during an absence, with files to remember them, and a way to undo it all.

| option | outcome |
|---|---|
| A pin is a long lease on raw events | Not built. It deletes most: about 1,000 lines, by the review's estimate. But the bundles that 0.5.0 stored must still open and keep their copies, so the old system would stay beside it. Pins would also count against the index's memory and the rule that cuts leases at half of a store, a lone survivor could not export, and an archive will want pins as files. |
| Stay Degraded while any pin lacks a copy | That is the lasting state of every cluster whose quotas have filled. |
| Keep single copies, but stop listing them | Healthy would be true only by its wording. |
| Keep the old plan, and delete the single copies afterwards | The smallest change, but it deletes no code. |
| **Keep as many pins, by rank, as fit twice** | Chosen. It is the rule of the floor for raw events. |

## How it works

Every peer makes the same plan from the same lists, and makes its own shelf match it. Third copies, and pins that are not kept, are whatever the plan does not give a peer, so they need no rules of their own.
A copy first stops being offered, and is deleted once a later listing shows that the others have done their part. Until then it counts.

While a shelf is absent, the plan gives up no pin for want of a second copy. To undo an absence without remembering it, the plan tries each peer as the one that takes the new copies. One of them is the peer where the old pins made way, so they fit.
`AnAbsenceCostsNoPin` and `ShelvesThatAreRepackedAfterAnAbsenceKeepTheirLastPins`, with 1,000 random absences, pass with their assertions unchanged.

## On real processes

Six peers with `--tolerate 2` and quotas of about five pins, and five jobs with an incident each every 6 s. These are single runs on a busy machine.

| step | pins | with three, two and one copies | status |
|---|---|---|---|
| 0.5.0 | 12 | 8, 2, 2 | Healthy |
| upgraded | the same 12 | 6, 6, 0 | Degraded, and says why |
| after new incidents | 9 | 9, 0, 0 | Healthy |
| a peer is away for 20 s | 9 | 5, 4, 0 | Degraded |
| it is back | the same 9 | 9, 0, 0 | Healthy |
| one peer is drained, in 3 s | 7 | 7, 0, 0 | Healthy |

I had expected that a pin which makes way would never make the cluster Degraded. While those incidents kept coming, 19 of 71 samples still were, against 43 of 71 in 0.5.0, and none of 72 with quotas that had room.
Most pins that lacked copies then were 8 to 16 s old. Probably a keeper with a full shelf refuses or evicts a pin that ranks low, before the plan has retired the other copies. That was not traced.

## What it costs

- The oldest tenth or fifth of the pins of full quotas go sooner. So do more when a peer is removed, a quota is lowered or `--tolerate` is raised. Before, those lingered as single copies.
- During an absence with full quotas, only the newest pin displaces a spare copy. The latest sixteenth of a quota used to.
- Pins of one onset that differ in width are each copied. A wide pin used to count for a narrow one.
- An upgrade must delete nothing, so a store with an earlier release's pins is spared until a new pin or a drain comes. The cluster is Degraded meanwhile if some have one copy, and says why.
- A new pin still has one copy for up to 8 s under Healthy, while its other keeper writes it from raw events that have two.

The store's lock is no longer held across the disk, so a peer whose disk hangs still lists its pins. It also lists those that it has just found unreadable, so that the peers that stay wait the minute for them that it used to wait itself.

## Tests that were replaced

| old | new |
|---|---|
| `FullShelf.StatusCountsThePinsThatNoOtherQuotaHasRoomFor`, with the expected failure | It demands a problem in `status`, and that `survives` is 0. `Overfull.*` are new. |
| `AThirdCopyMakesWayBeforeAnyPinsLast` ended with one pin single. | It has room for one more copy, and demands two of each. |
| `APinThatAQuotaEvictsIsCopiedToAPeerWithRoom` and `APinIsDeletedOnlyOnceItIsCopiedAndRetired` demanded Degraded while a pin moved. | They demand that its file stays until it has been copied. A leaving copy that becomes the last is no longer copied to a cluster that has no room for two. |
| `PinsOfSeveralJobsDoNotChaseEachOther*` allowed three rounds. | It allows one, and demands two copies of every pin, and shelves that are two thirds full. |
| `AWiderPinCountsForANarrowerOne` | `PinsOfOneOnsetThatDifferInWidthAreEachCopied` |
| `NoneIsSpareThatASecondToleratedFailureWouldNeed` | The same for `--tolerate 2`. Its case of zones went: the one spare copy that makes way may now be the last outside the absent peer's zone. |
| `APinOnAFailedDiskIsCopiedAgainAndHandedBack` | `*AndHasTwoCopiesOnceItIsBack` demands exactly two, on any of the three peers. |
| `WhatIsLentOutlastsARestartUntilItIsBack` | Nothing is lent. |
| `LastPinOnAFailedDisk.*` read the failed peer's word. | They read that of a peer that stays. |
