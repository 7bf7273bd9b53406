# 602: A short read error during a drain lost events

**Found by** a tester (a model), with `t-ops/drain_skips_briefly_unreadable_events`. Two peers drained together while their reads failed for 5 s. Both said `drained`, and after their removal 0 of 21 windows were left.

**Cause.** A segment that cannot be read leaves its peer's listing. Once both holders had failed to read it, the pass had nothing left to copy, and succeeded. A log that could not be read at the start was passed over in the same way.

**Fix.** A listing names the segments that its peer cannot read. A peer that drains or sheds needs each of its own to be listed by another peer. A drain does not begin while a log is unread, and `status` says so.

Two simpler rules were set aside. Repeating the pass when a segment can be read again would still say `drained` during the fault. Waiting for every unreadable segment would keep a peer with bad sectors from ever being drained.

**Cost.** A peer whose last copy, or whole log, never becomes readable is never drained. The operator stops it and removes it.

**Tests.** `UnsoundDisks.PeersAreNotDrainedOfWhatOnlyTheyHaveAndCannotRead` and `NorOfLogsThatTheyHaveNotReadSinceTheyStarted` failed before the fix. `APeerThatCannotReadIsDrainedIfOthersHaveAllOfIt` guards against waiting for too much.
The script passes, also with `--control`.
