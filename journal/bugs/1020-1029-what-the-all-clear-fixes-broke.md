# What the fixes of all-clears and pages broke or missed (1020 to 1029)

**Found** by a tester, a model, who had not written [those](783-343-348-all-clears-without-evidence.md) [fixes](510-515-962-chores-and-larger-batches.md). Each case is a generated trace, run through `holdup analyze` with three seeds and a control.
The first five were caused by the fixes, and none of the random jobs had shown them.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 1020 | A fifth checkpoint that hung did not page. | A rare operator was taken for a new one. | No run of it may have ended before the stop. | `Interlude.ACheckpointThatHangsAfterBriefOnes*` |
| 1021 | A return to the first batch size paged. | The rate of larger, cheaper batches became the usual. | The weight raises a rate only as far as the usual. | `Batches.AJobIsNotHeldToLargerOnes*` |
| 1022 | Three deaths paged a minute later. | `restarting` lasted for twice their gap. | It lasts for 32 s at most. | `Elastic.AJobIsNotRestartingForAMinute*` |
| 1023, 1024 | Gaps in the input ended in `unexplained`, and beside a straggler they confirmed the source. | A lull kept the gap from being learnt as the job's step. | Gaps with no input at all are no lulls, as before. | `Lulls.WithNoInputAtAll*` |
| 1025 | A database that is out for 20 s in every 40 was `standing`. | A wait that is usually brief passed for an operator of the stop's own. | A wait in each step is ordinary work. Such a stop of over 8 s stays a harm. | `Lapses.NorIsThatOfASystem*` |
| 1026 | A first save just after an evaluation paged. | One output between them broke the stop. | A first run that is still open needs no unbroken stop. | `Interlude.AFirstCheckpointMayFollowHard*` |

A stream's stop is no longer `may_be_routine`, since its input does not wait. A training job that hangs in a new operator still pages up to five minutes later than it did.

These stay open. The release before has them too.

- **1027.** Batches that grow by more runs in a step, as in gradient accumulation, are a slow stage (`OpenBug.BatchesThatGrowByMoreRunsAreASlowStage`). No fix was tried.
- **1028.** Input with no backlog that falls little by little is `fine` (`NoBacklog.AFetchThatSlowsLittleByLittle*`). Its events are those of an evening, and no fix was tried.
- **1029.** Ten seconds of input and 45 s of a trickle can page. Lulls may now last for five minutes, and a lone source may be the one that is quiet. That mended two seeds of three.
  In the third, the first trickle seems to be learnt as the usual, so that it never counts as a lull. It has no test in the project.
