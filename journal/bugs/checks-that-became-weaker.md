# Checks that became weaker with these fixes

**Found by** a model that wrote none of the changes, and read every changed test once, without running any. All are restored.

| check | how it was weaker | now |
|---|---|---|
| `told_later` in `tests/faults/checker.py` | It accepted `missed` in any of ten reports, for any worker that a report calls ended, and then excused that worker's total for the run. | The process must have had no events acknowledged by that window. `missed` must come by the first report that counts or lists it, and only those windows' events are excused. |
| `awaits_return` there | The limit of 9 s is right for windows that must wait, but also covered workers that a smaller relaunch no longer has. | Only the report's own workers count. Cases sit 0.1 s on either side of both limits. |
| `lacks_events` in `tests/sim/oracle.cpp` | Any final segment that was not recorded counted as an end. | One that repeats no recorded end of that life fails the run. |
| The pinned seeds 348605, 506464, 7825 and 4688 | The simulation draws more, so they no longer told the stories that their comment claimed. | Any change of the product would undo new pins too, so each story has a scripted test, and `scripts/simulate-mutants` takes each fix out. |

Looser, and allowed: an ended job's last window may be sealed 6.5 s after its close in `launch_test.cpp`.
The other changed tests that it read are as strict or stricter. Of the client's, the ledger's and most of the peer's it read only the removed lines.

It also found the known answer of bug 173's trace unfair in the six windows between checkpoints, in which the job runs at full speed. Without those, that trace is 9 of 9.

The census and `RepairOfOldWindowsLeavesRoomForFreshSegments` were two more, and [are restored](handover-second-round.md).
