# The peers that stay end a drain

**Problem.** A draining peer walked the windows itself, asked the others about its own damaged reports, and waited for its own pinner. It then said that it was drained. But a peer is often drained because its disk is failing, and each of those steps could stall on that disk, or on a question that the others could not answer (1015, 1198, 1262).

**Decision.** The first in line of the peers that stay walks the windows, and publishes the finding in its pings with the disks that it counted on. Any peer checks that finding against the disks as they are now, as before.

| option | outcome |
|---|---|
| Ignore a failing peer altogether, like a dead one | Rejected. Two peers that drained together during a short read error once lost 21 of 21 windows that way (602). |
| One walk for repair and drains, which never counts a draining peer | Rejected on paper. Beside a dead peer it would leave copies unmade that repair makes today. |
| One walk for all draining peers | Rejected on paper. A peer with an unreadable last copy would hold up the others' drains. |
| **A walk for each, by a peer that stays. The leaver only lists.** | Chosen. Its lists come from memory, and its disk is read only for last copies. |

## Reports

A keeper used to remember what it had dropped since its start, and the failed peer asked it. A restart forgot that (1015), and a new peer had never dropped anything (1262).
Each keeper now works out for itself whether its limits would keep a report, by running its own rule of eviction on a store with that report added. It needs no memory of the past.
A list of reports names the files that cannot be read, and a keeper that lacks those and has room says so. That is all that a drain waits for.

By reading, there were two more forms. A keeper that had restarted tried for ever to fetch a forgotten job that only the failed disk still listed. And a new keeper could choose the hung disk as its source though another peer had the same reports. Failed disks now come last, and are not asked for what there is no room for. `ForgottenJob.ThatOnlyAHungDiskStillLists*` and `IsFetchedFromADiskThatWorks*` test them.

**What is left.** A drain still waits if the failed disk has the last copy of a report, and a peer that stays has room for it, such as a new peer with a larger budget. `status` says so. I considered waiting only if two peers have room, since only then is a second copy promised. That would end such a drain, but `OneThatHasFailedIsNotDrainedOfReportsThatOthersWouldKeep` guards a promise of the manual, so I kept it.

## Slow disks (924)

The walk copied at most two windows at a time, halved that after any step of over 300 ms, and rested as long as it had worked. With 100 ms for each disk operation, and one in 32 taking up to 5 s, nearly every step met an outlier, and then rested for it too.

| walk | the test's drain of about 70 windows |
|---|---|
| 0.5.0 | over 60 s |
| Steps are sized by their events and not their time, with three windows at most | 81 s |
| The same with eight windows, and a step of few events rests for 300 ms at most | 27 s |

The last two changes were not measured apart. A window of over half a million events still goes alone, and the walk still rests half of the time then.

## Tests

`failed_disk_is_never_drained.py` freezes a real file system while a pin is written. That drain did not end in 90 s in 0.5.0, and now took 1 s.

The expected failures of 924, 1015 and 1262 pass unchanged. `PinOnADiskThatHangs.DoesNotHoldUpTheDrain` asked for the hung peer's own word, and now asks for the heir's. `OneThatHangsIsDrainedThoughItsOwnPinsNeverReport` and `ADrainWaitsForThePinsOnTheWordOfThePeersThatStay` show whose word counts.
