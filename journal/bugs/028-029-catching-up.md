# 28 and 29: a worker that was catching up was taken for a hot key

**Found by** the author of the Flink agent, who documented both. They were run again with `bench/flink/verdicts.py`, and the recordings were replayed after each change.
The figures are of one recording each.

| how it showed | cause | fix | after |
|---|---|---|---|
| After a thaw, `skew` on a subtask for 4 reports. After a restore of 8 s, for 5. | The judge reckons a worker's queue from the work that it missed, but only while it could time that worker. A frozen or restoring one ran up no debt. | A worker that is silent and unheard, or in one long run of another operator while its like work, runs up a debt too. | None. The reports say that it is working off a backlog. |
| After a straggler in the SQL join had recovered, `skew` on it for 6 reports. | The debt ran out before the queue did. It was halved in a window in which all subtasks were catching up at the same rate. | A debt is reckoned half as large again, and fades slowly while the worker has no time to spare. One that is too large is forgotten as soon as the worker has. | None. |
| The last window of a freeze was `starved`, naming a source in the other TaskManager. | The thawed process sent its empty slices in time, so nobody was silent. | A worker that was the silent culprit stays so for a window in which it has no events, if the job is still halted. | `silent_worker` |
| A hot key that kept its subtask 100% busy was named after 7 windows. In another run it was dropped again for 3. | A buffer's wait for the flush timer is traced to the last run before it, which seldom is the hot subtask's doing. So few paths led there. | A worker that has newly run out of time, while its like have not, counts with its busy time. | Named after 2, and kept. |
| A job that came back after a lost TaskManager was `restarting` for 27 reports, which hid its hot key. | A late fix caused it: a life that has not ended is now carried into the next generation, and its replacement counted as one more restart. | Replacing such a life is part of the launch. | `skew` |

**What failed.** At first any worker that had newly run out of time counted with its busy time. That accused a consumer for which nobody waits, and TaskManagers
in a stage that had become dearer as a whole. So it must send or mark outputs, and its like must have time left.

**Tests.** `CatchingUp.*`, `FallingBehind.*` and `Kinds.AWorkerThatJoinsItsLaunchLateIsNoFurtherRestart`. All but the one for a later hot key failed before.

## The rest

| how it showed | cause | fix | test |
|---|---|---|---|
| A hot key stayed the verdict until its queue was gone: 17 s in a made-up job. | Its worker took more records than its like, though it was no longer sent more. | One that is flat out, and takes far more messages than it is sent, is working off a backlog. | `CatchingUp.AHotKeyIsNotNamedOnceOnlyItsQueueIsLeft` |
| After an unaligned restore, a straggler that sends nothing meanwhile was not named. | With no messages yet, it was taken for no part of the job. | One that sent before the restart is part of it. | `FallingBehind.AWorkerThatSendsNothing*`, which was an expected failure |
| A thawed process was to be restarted, for two reports. | The one long pause counted as a fault that lasts. | It is still named, with the cause `paused`, but no restart is advised. | `CatchingUp.AThawedWorkerNeedsNoRestart` |

**What stays.** The first fix does not reach Flink, where the queue is upstream and a buffer is sent only when its reader has room. There a hot key outlasted its fault by 7 s, and in the SQL join by over 14:
`CatchingUp.AHotKeyIsNotNamedOnceOnlyAQueueAtItsSenderIsLeft` is the expected failure. A straggler in the SQL join was named for 6 s after it had recovered.
A hot key that begins on a worker with a backlog is named only when the debt is paid.
