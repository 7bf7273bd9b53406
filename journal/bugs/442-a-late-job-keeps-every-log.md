# 442: a stalled or late job took its neighbours' room

**Found by** a reviewer, by reading, and shown by a tester with `stalls/stalled_job_takes_its_neighbours_history` and `stalls/tiny_late_job_starves_its_neighbour`. A healthy job had up to 41% of its events refused, and lost two thirds of its history.

**Cause.** All jobs share the logs, and a log with one segment that a report still needed was neither retired nor compacted. A tiny job that was late so kept every log since.

**Fix.**

- Needed segments that fill up to half of a log are moved to another, as small jobs' and leased ones already were. Their job is charged only for its own bytes, until the rest of the log is retired and it only awaits that move.
- A late job that is large keeps its logs by its own size. Its windows that are over 15 s ahead of its next report now leave up to half of the store to other jobs' history. Its sources keep them until its reports come closer.

Deferring alone would not do. A stalled job keeps the logs of its last ten windows for good, so a few that stalled at different times would still fill the store.

**Tests.** `StalledNeighbour.*`. Both failed before, with refused events and 17 s of history.

**What failed.** At first a log counted as free as soon as it could be compacted. `ASmallStreamStaysSmallInLogsThatALargeOneNoLongerNeeds` showed that a flood could then take that room before it was free.

**Cost.** A late job's segments are written again each time that the store turns over. A large job that stalls beside others has half as much room for its backlog, so its buffers overflow sooner.
