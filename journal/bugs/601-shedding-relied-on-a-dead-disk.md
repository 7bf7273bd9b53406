# 601: One failed disk erased raw history

**Found by** a tester (a model), with `t-ops/shedding_relies_on_dead_disk`. Of three peers, one had a smaller budget, and another's disk died under its running process. After that disk was replaced, 0 of 29 earlier windows could be exported.

**Cause.** A peer lists its segments from memory. Shedding passed the failed peer over as a target, which lowered the wanted copies to one, and then counted that peer's listing as the one. Drains and repair counted such listings too.

**Fix.** A peer that is passed over as a target does not count as a copy either. A disk that has failed or hangs counts as lost, so a drain that rested on it is done again, and repair restores its copies elsewhere.

**Cost.** A peer that sheds beside a slow or full disk makes one more copy. A failed disk starts a pass of repair before its peer is stopped.

**Tests.** `UnsoundDisks.NothingIsShedOnTheWordOfOneThatHasFailed`, `NorOfOneThatHangs`, `APeerIsNotDrainedOntoOneThatHasFailed` and `ADrainIsDoneAgainWhenOneThatItCountedOnFails` each failed before the fix.
The script passes, also with `fault=hang`, `form=full` and `--control`.
