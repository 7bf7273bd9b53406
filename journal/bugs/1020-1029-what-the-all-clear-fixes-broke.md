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

These were [fixed later](1027-1029-batches-and-slow-input.md). The release before has them too.

- **1027.** Batches that grow by more runs in a step, as in gradient accumulation, are a slow stage (`OpenBug.BatchesThatGrowByMoreRunsAreASlowStage`). No fix was tried.
- **1028.** Input with no backlog that falls little by little is `fine` (`NoBacklog.AFetchThatSlowsLittleByLittle*`). Its events are those of an evening, and no fix was tried.
- **1029.** Ten seconds of input and 45 s of a trickle can page. Lulls may now last for five minutes, and a lone source may be the one that is quiet. That mended two seeds of three.
  In the third, the first trickle seems to be learnt as the usual, so that it never counts as a lull. It has no test in the project.

## The last runs

These seeds had not been looked at. They compare 748082e6 with the code after all of these fixes, which also has other changes to confirmation. No recorded trace's grade changed.

| jobs, with `--tell 50` | first seed | `none` at twofold harm | healthy windows with a finding | named in 10 s | confirmed in 10 s | wrong machine confirmed |
|---|---|---|---|---|---|---|
| 300 `--interludes` | 99500000 | 71, then 29 | 1,473, then 638 | 172 of 194 both times | 147, then 152 | 1, then 2 |
| 500 `--mixed` | 99510000 | 8 both times | 30 both times | 296 of 301 both times | 278 both times | 9, then 8 |
| 150 `--mixed --elastic` | 99520000 | 0 both times | 30 both times | 85 of 88 both times | 77 both times | 3 both times |
| 100 `--everyday` | 99530000 | 0, then 2 | 22 both times | 69 of 69 both times | 66, then 67 | 11 both times |
| 80 `--shed 7` | 99540000 | 0 both times | 44 both times | 37 of 48 both times | 35 both times | 0 both times |

The two new all-clears are in a job whose input stops for a second time. One report says that a job keeps up beside a growing backlog, as it did before. That is 968 (`accuracy_open_968_*`).

The 20 scripts of 505 to 511 and 520 ran on two crowded cores, before the fixes in this file. All 20 controls passed, and so did 18 scripts.
`spark_etl_slow_executor_all_clear` proved nothing, and passed in a second run after these fixes.
`elastic_job_without_its_sink_is_fine` **failed**, and was not run again. It gave no all-clear, but four reports advised restarting the source, whose records had become twice as dear. That is 967, which is open and has no test.

The real Spark program of 810 ran once more after these fixes. Its longest spell of harm was 2 s, where it had been 37 s.
