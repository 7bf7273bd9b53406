# 351 and 539: the manual contradicted itself

**Found by** a reviewer (a model), who listed every promise of the manual and found 14 contradictions. Each came from a change that was described on one page
and not on the others. Text has no test.

| # | what disagreed | state |
|---|---|---|
| 2, 10 | Two lines of the changelog claimed more than their fixes do. | They now give their conditions. |
| 3 | Acknowledged events were said always to be analysed. | `client.md` now names shed and counted windows. A window after a long outage still gets no report. |
| 4 | `security.md` said that reports hold none of a job's data. | It now lists stacks, exceptions' classes, remote addresses and plain keys. |
| 7 | `holdup.h` gave other rules for launches than the product has. | The header is mended. |
| 9 | An export was said to finish however slowly it is read. | The 30 s of its lease are stated. |
| 12 | The package said that peers restart one at a time. | The comment is mended. The version is now 0.5.0, and `test_version.py` failed before that. |
| 13 | `flink.md` gave only the soak that had no finding. | It gives both. Whether a cut that idles part of a job is named has not been run again. |
| 14 | Peers were said to answer alike, and the chart's `tolerate` had no reason. | Both are mended. |
| 6 | "The job never waits", beside the library's SIGTERM handler. | This belongs to bugs 463 to 465. |
| 11 | `/readyz` was said to be enough between restarts, and not to be. | Any number of peers may stop with their disks, so it is enough for a restart. Only the loss of a disk needs Healthy, and the pages now agree on that. |
| 1, 5, 8 | Unheard processes, a fleet's promises, and accuracy at scale. | The stronger statement is the promise, so these need fixes in the product, and are open. |
