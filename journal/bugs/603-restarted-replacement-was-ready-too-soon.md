# 603: A replacement that restarted was ready while nearly empty

**Found by** a tester (a model), with `t-ops/restarted_replacement_is_ready_too_soon`. A peer on a new disk restarted during its repair, and `/readyz` passed 3 s later. Replacing the next disk left 0 of 1,464 windows.

**Cause.** A peer took its disk for new only if it had no reports at this start, and reports are fetched first.

**Fix.** A peer that starts with no reports creates the file `unfilled` before it saves any, and removes it once second copies are restored. The file decides whether it waits. Earlier releases ignore it.
The first version removed the file after the peer had become ready, so a quick restart waited once more. The test showed that, and the order is now the other way round.

**Cost.** None beyond the wait that was promised.

**Test.** `UnsoundDisks.AReplacementThatRestartsIsNotReadyUntilItIsFilled` failed before the fix. The script passes, also with `--control`.
