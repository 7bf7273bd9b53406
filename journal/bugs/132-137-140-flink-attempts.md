# 132, 137 and 140 in the Flink agent: it told the wrong beginnings and ends

**Found by** the tester of the connectors.

| bug | how it showed | cause |
|---|---|---|
| 132 | After a region failover, a running subtask was `ended` in every later report, and those were `complete`. | Flink deployed the new attempt while the old one was closing in the same JVM. The library refused to open the worker twice, and the agent never tried again. |
| 137 | A TaskManager got SIGTERM. A job that was half down read "complete: all 4 workers", with nothing to fix. | A task that was failed by its stopping TaskManager got the same `end` as one that had finished. |
| 140 | One region failed and came back after 5 s. The subtasks of a finished pipeline were `silent` from then on. | While no worker ran the generation closed, and the next awaited every worker. |

**Fix.**
- The session keeps the latest attempt at each worker. A later attempt ends the earlier one's handle and opens its own. An earlier one that starts late records nothing.
  Vital signs and relayed sends go through the attempt's handle, so a zombie's do not count for its successor.
- When a TaskManager gives up a job's JobManager, as it does when it stops, the agent abandons the workers of that job's live tasks. It does so for all at once: the first
  to fail cancels its readers, which would look like a clean end.
- The JobManager tells the first subtask that comes back which others have finished, and that subtask ends them again. The proposal to carry ends over by `run` was not used, since
  a relaunch that lacks a process would then read `complete`.

The other half of 140, an end that is lost in a cut, is the library's to repeat.

**Tests.** The first three of `tests/e2e/test_flink_lives.py`, on a real Flink. Each fails with the agent of 5e0184b.

**What failed.** The first test for 132 made both of a TaskManager's tasks hang in `close()`, and expected the new attempts in its two spare slots. Flink never deployed them:
a slot still counts as the job's until its task has closed. Now the test reads which subtask asked first, and lets the other one close.

**Cost.** Two fields are appended to the assignment, which an older agent ignores. A finished subtask's repeated end is one more segment.
