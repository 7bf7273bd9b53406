# 1100 to 1112: an outage that aged a source, and doubts that never ended

The tester is a model.

| bug | found by | how it showed | cause | fix | test |
|---|---|---|---|---|---|
| 1100 | a tester | A process exited 78 s into an outage of 85 s, and was absent from 17 `complete` reports. | Peers plan the outage's windows when they return, so that sources can deliver their backlogs. Those windows counted towards the expiry of a source that was gone by then. | A window that was planned after its close counts only for the first ten windows of silence, which is enough to replace a source. | `Elastic.AProcessThatExitsLateInALongOutage*` |
| 1101 | a tester | After one jump of a clock, a healthy coordinated job was partial for good. | The library moved its vouches' times, by which peers know them. Each then looked like a new coordinator's, and was in doubt. | Peers recognise a moved vouch by its block, its serial number and its time since `coordinate`. They match it afresh, with no doubt. | `Attend.AVouchThatAClocksJump*`, `Stating.AJumpMovesEveryVouch*` |
| 1103 | `simulate --elastic 1400200026` and `1400200227` | A block's first number was "listed for no cause". | The oracle was wrong. A vouch's process was given up, and the manual says that its block is then listed. The oracle let a second process, which had passed through the block, answer instead. | It no longer does so if the first process was given up after the second had left. | those seeds |
| 1106 | a tester | After the date stepped back, a process that was dismissed as stopped was accused. | The dismissal was dated in an acknowledged window, and so was never stated. | Vouches and dismissals are dated no earlier than the first window that is not acknowledged. | `Stating.ADismissalIsStatedThough*` |
| 1107 | a tester | After a restore, a process that had joined since the backup was never under `missed`. | Its events had all been acknowledged, so it said that it lacked nothing. | A running worker of a source that the table does not know was missed from its first window, if its source tells of no loss. | `Attend.AndOneOfASourceThatARestoreHasLost` |
| 1108 | a tester | A coordinator got SIGTERM while its successor stalled. A later cut of their process gave `complete` reports. | A stop releases every vouch that its window does not state, whoever made it, and a dismissal was final. | A released vouch stands again once a later window states it so. | `Attend.AVouchThatAnothersStopReleased*` |
| 1109 | a tester | A coordinator died late in a long outage, and its unheard process was unlisted 6 s later. | The fix of 1100 left out vouches, which ended 60 s after they were last stated. | An unanswered vouch counts the windows of outages apart. | `Coordinated.NorDoesALongOutageInWhichItDies` |

**Cost.** A process that dies early in an outage is listed through the outage, and for 50 windows more.

**What failed.** The first fix of 1101 moved no vouch forwards. A tester showed a false `complete`: a coordinator woke from a pause and reused a block, with stale times, so the earlier user answered.
The second moved only those that were not acknowledged. After a pause of 4 s the stale watermark was still accepted, and the same happened.

**What was not done.** Doubts were not all given an end. A vouch that is made after `coordinate` plainly means a new process, and to stop listing it would be a false `complete`.

**1104 is open.** In `simulate --elastic 1400200392`, two coordinators of one launch run at once and give one block to different processes. One dismisses its own, which was never heard, and the seal takes that for the other's dismissal.
A dismissed process answers no later vouch, so the block is listed for as long as it runs. The statements are those of a process that runs on after its dismissal beside an unheard successor, where the listing is needed, so nothing was changed. `sim_open_1104_two_coordinators` is the expected failure.

**1102 is open.** In `simulate --overload 1400300064`, a coordinator dies unheard, so its process is matched with an older coordinator's vouch for other numbers. The next coordinator's vouch is then in doubt while the process runs.
Ending that doubt after 20 s mended the seed, but a tester showed a false `complete` with the same statements, so it was undone. `sim_open_1102_unheard_coordinator` is the expected failure.

**1105 is open.** If all processes fall silent together after their coordinator has closed, they expire at once, as the job seems to have ended. If only some return, the others are not listed.
Listing them would give 60 more reports to every job whose processes are killed as it ends, so no fix was built. `Coordinated.OrOneThatFellSilentWithAllTheOthers` is the expected failure.

**What is left of 1101.** A vouch that was made before `coordinate` is not recognised, so a jump forward puts it in doubt for 60 s.

**The fix of 1101 could give a false `complete`.** A tester found that in 4 of about 740 restarts of a coordinator, with no jump. If the new one took exactly as many nanoseconds from `coordinate` to its vouch as the old one did,
peers took the new vouch for the old one, moved. Its unheard process was then never listed (1264).
Both had counted their vouches from 1. A coordinator now starts its count at one of 32,749 numbers, chosen by the nanosecond of its call, so the coincidence is that much rarer, but not impossible.
A wider range or an identifier would make every stored vouch larger. `RestartedCoordinator.DoesSoThoughItTakesAsLongAsTheLast` was the expected failure.

**1110 is open.** In `simulate --elastic 7032`, a block is listed as `replaced` while coordinators restart several times a second, and the oracle sees no cause. It failed before these fixes too, and was not traced. `sim_open_1110_needless_doubt` is the expected failure.

**1111.** A tester stepped the peers' date back by 300 s and put it right. A source does not move its next watermark back, but it moved it forward by the whole step, so its workers were `silent` for that long.
A jump forward now counts from the window that the clock is in. `Stating.AJumpThatIsUndone*` was the expected failure, and the tester's script passes. No new tester has run it.
The fix of 1101 had done the same to vouches, which left a process unlisted. They now never move past the present (`Stating.AVouchNeverMovesIntoTheFuture`, which fails without that).

**1112 is open.** A tester found that a moved vouch misses a process that left before its new time, which is then listed and can be accused. Keeping the old match is what gave the false `complete` above, so a fix must know which times were stale.
`Attend.NorIsItOwedIfItsProcessHadFinished` is the expected failure.
