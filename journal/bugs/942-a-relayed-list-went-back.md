# 942: a fleet's list of jobs went back

**Found by** a developer (a model), by reading, as what was left of [429](429-a-relayed-latest-went-back.md).

**Cause.** The list took each job's entry from the first keeper that answered, and keepers get a report at different times.

**Fix.** A peer remembers the last window that it has listed from another. It asks the next keeper if one has less, and holds its own store to the same rule.

**Test.** `ThreeKeepers.TheListOfJobsNeverGoesBack` failed before.

**Cost.** While no keeper has the listed report, the entry says that it waits for them. The list may still be a second older than `latest`, as it is gathered once a second.
