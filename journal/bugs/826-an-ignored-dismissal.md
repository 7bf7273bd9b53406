# 826: an ignored dismissal turned a stop into a failure

**Found by** a tester of the fix for 819, a model.

**How it showed.** A coordinator dismissed as lost a number that was in no block, and got SIGTERM within 10 s. Its other processes were listed as failed, and not as terminated.

**Cause.** `holdup_dismiss` dated a loss in the last words before it looked for the block.

**Fix.** It does so only if a block was dismissed.

**Test.** `test_a_dismissal_that_is_ignored_does_not_keep_a_stop_from_releasing_the_others` failed before the fix. The tester's script is lost.

**What stays.** A SIGTERM within 10 s of a real loss still dismisses nobody, as the manual says.
