# 1100 to 1104: an outage that aged a source, and doubts that never ended

The tester is a model.

| bug | found by | how it showed | cause | fix | test |
|---|---|---|---|---|---|
| 1100 | a tester | A process exited 78 s into an outage of 85 s, and was absent from 17 `complete` reports. | Peers plan the outage's windows when they return, so that sources can deliver their backlogs. Those windows counted towards the expiry of a source that was gone by then. | A window that was planned after its close counts only for the first ten windows of silence, which is enough to replace a source. | `Elastic.AProcessThatExitsLateInALongOutage*` |
| 1101 | a tester | After one jump of a clock, a healthy coordinated job was partial for good. | The library moved its vouches' times, by which peers know them. Each then looked like a new coordinator's, and was in doubt. | Once the cluster has been reached, vouches move only backwards, and only if they are later than the last acknowledged window. | `Stating.AJumpLeavesTheTimeOfAVouch*` |
| 1102 | `simulate --overload 1400300064` | A running worker was `replaced` for good. | Its coordinator died unheard, so the process was matched with a vouch for other numbers, which an older coordinator had released. The third coordinator's vouch was then in lasting doubt. | If the process opened after the earlier coordinator closed, other numbers prove nothing, and the doubt lasts 20 s. | `Coordinated.ThatDoubtEndsIfTheProcess*` |
| 1103 | `simulate --elastic 1400200026` and `1400200227` | A block's first number was "listed for no cause". | The oracle was wrong. A vouch's process was given up, and the manual says that its block is then listed. The oracle let a second process, which had passed through the block, answer instead. | It no longer does so if the first process was given up after the second had left. | those seeds |

**Cost.** A process that dies early in an outage is listed through the outage, and for 50 windows more.

**What failed.** The first guess at 1102 was that the older coordinator had crashed. Ending that doubt did not mend the seed, and the oracle found a false `complete` in it, so it was undone.

**What was not done.** Doubts were not all given an end. A vouch that is made after `coordinate` plainly means a new process, and to stop listing it would be a false `complete`.

**1104 is open.** In `simulate --elastic 1400200392`, two coordinators of one launch run at once and give one block to different processes. One dismisses its own, which was never heard, and the seal takes that for the other's dismissal.
A dismissed process answers no later vouch, so the block is listed for as long as it runs. The statements are those of a process that runs on after its dismissal beside an unheard successor, where the listing is needed, so nothing was changed. `sim_open_1104_two_coordinators` is the expected failure.
