# Checks that became weaker with these fixes

**Found by** a model that wrote none of the changes, and read every changed test once, without running any. None of these is restored yet.

| check | how it is weaker | to restore it |
|---|---|---|
| `told_later` in `tests/faults/checker.py` | It accepts `missed` in any of ten reports, for any worker that a report calls ended, and then excuses that worker's total for the run. | Demand that the process was unheard of, take only the first report after that, and excuse only those windows. |
| `awaits_return` there | The limit of 9 s is right for windows that must wait, but also covers workers that a smaller relaunch no longer has. No scenario depends on that today. | Count only the report's own workers. Add cases at 9.1 s, and at 3.1 s after a replacement. |
| `lacks_events` in `tests/sim/oracle.cpp` | Any final segment that was not recorded counts as an end. | Demand a recorded end of that worker. |
| The pinned seeds 348605, 506464, 7825 and 4688 | The simulation draws more, so they no longer tell the stories that their comment claims. | Take each fix out, and pin a seed that fails. |

Looser, and allowed: an ended job's last window may be sealed 6.5 s after its close in `launch_test.cpp`. `check_causes`, which is new, does not look for a false `refused` while peers fail.
The other changed tests that it read are as strict or stricter. Of the client's, the ledger's and most of the peer's it read only the removed lines.

It also found the known answer of bug 173's trace unfair in the six windows between checkpoints, in which the job runs at full speed. Without those, that trace is 9 of 9.

The census and `RepairOfOldWindowsLeavesRoomForFreshSegments` were two more, and [are restored](handover-second-round.md).
