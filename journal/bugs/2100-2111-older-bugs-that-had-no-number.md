# 2100 to 2111: older open bugs that had no number

A model collected these from the manual and the journal of 0.6.0, where they stood as limits, or as what a fix had left. Of these, 2105, 2108 and the stop of 2109 were shown again. [The table](README.md) says what happens in each.

| bug | see |
|---|---|
| 2100 | [Backlogs](../backlogs.md). No design can list a process that nobody has heard of. |
| 2101 | [What 1161 left](../pins-twice-or-not-at-all.md). Full quotas made 19 of 71 samples Degraded, which was not traced. |
| 2102 | [Cells](../cells.md) |
| 2103 | [Windows that crash](40-41-42-windows-that-crash.md) |
| 2104 | [What 309 left](../one-rule-for-complete.md) |
| 2105 | [What 1319 left](../measures-after-first-contact.md#the-six-shared-traces-that-still-fail) |
| 2106 | [The judge's fourth round](judge-fourth-round.md) |
| 2107 | [What 343 left](../all-clears-and-doubts.md), and [1027](../needless-pages.md) |
| 2108 | [Guesses about failing](guesses-about-failing-and-waiting.md) |
| 2109 | [Needless pages](../needless-pages.md), and [how a process ends](../how-a-process-ends.md) |
| 2110 | By reading `src/cells/membership.cpp`: `duplicates_` is never cleared, names are copied in quadratic time on the event loop, and nothing removes a cell from `wanted_by`. Release a name when its job is forgotten. |
| 2111 | [Credentials](../credentials.md). Disks are not encrypted either, and peers trust each other fully. |

**Two tries at a test showed nothing.** For 2101, five stragglers in a minute on calm peers left no pin with one copy for half a second under Healthy. For 2107, a straggler of 60 times from a stream's third second paged. One of 4 times did not, but nor did it from the 25th second, as the job kept up.
