# 1194: a clock that was put right moved a failure into the future

**Found by** a tester of the core (a model), with `date_put_right_leaves_ends_in_the_future`. The peers' date stepped back by 300 s, a worker was abandoned, and the date was put right.
The worker was then in no list, and 46 of 46 reports were falsely `complete`. A process that closed in those minutes timed out and was `silent`.

**Cause.** After a jump back, a source's next window is ahead of its clock, and an end is dated no earlier than that window. The jump forward moved such an end by the whole step.
[The fix of 1111](1100-1101-outages-jumps-and-doubts.md) had mended this for the next window alone, and nobody had looked for the same mistake beside it.

**Fix.** One function now moves every slice. What was held in the next window moves only as far as the clock does, which keeps the order of a life's changes. Slices that come to coincide are merged. It costs nothing.

**What failed.** My first fix also dated the end at the correction. A tester of it (a model) showed with `held_end_hides_a_successors_failure` that such an end outranks a successor that failed meanwhile, so that 24 of 24 reports were `complete`.
A life now keeps the time at which it was over, and states that once the clock is right. `Stating.ALifeThatWasOverWhileTheClockWasBackGetsItsTrueTime` failed before that.

The next tester (a model) stepped the date back twice (`second_step_back_hides_a_failure`). The second step moved the end out of its window, as I had spared it only from jumps forward. `Stating.ASecondJumpBackPutsOffNoFailureEither` failed before that condition was removed. No new tester has run this last change.

**Test.** `Stating.AJumpThatIsUndonePutsOffNoFailureThatCameMeanwhile` stated the worker as running before the fix.
