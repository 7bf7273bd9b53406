# 603: A replacement that restarted was ready while nearly empty

**Found by** a tester (a model), with `t-ops/restarted_replacement_is_ready_too_soon`. A peer on a new disk restarted during its repair, and `/readyz` passed 3 s later. Replacing the next disk left 0 of 1,464 windows.

**Cause.** A peer took its disk for new only if it had no reports at this start, and reports are fetched first.

**Fix.** A peer that starts with no reports creates the file `unfilled` before it saves any, and removes it once second copies are restored. The file decides whether it waits. Earlier releases ignore it.
The first version removed the file after the peer had become ready, so a quick restart waited once more. The test showed that, and the order is now the other way round.
That version also wrote the file at every empty start, a founder's too. Removing it drew one more random number in every simulated peer, and five unrelated simulated tests and `simulate --elastic 27` then failed.
The store now writes the file only with its first report, so those runs have their former stories again. That does not mend what the other stories showed: in the last, a source said hello every 3 s and was expired each time.

**Cost.** None beyond the wait that was promised.

**Test.** `UnsoundDisks.AReplacementThatRestartsIsNotReadyUntilItIsFilled` failed before the fix. The script passes, also with `--control`.
