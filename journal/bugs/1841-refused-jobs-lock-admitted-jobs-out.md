# 1841: refused jobs locked admitted jobs out, and made them late

**Found by** the tester of capacity (`refused_jobs_lock_admitted_jobs_out.py`, `refused_jobs_make_admitted_jobs_late.py`). 1560 is the same on many machines, and 1622 came with its first fix.

**How it showed.** After a rolling restart beside 700 refused jobs, admitted jobs had no connection and paged, or a peer was never ready. Beside 2,000, reports were a minute late on peers with a quarter of a core.

**Cause.** A peer gave connections to whoever came first, and nothing bounded how often a crowd asked.

**Fix.** [A connection's claim follows from its job's place, and a crowd asks in turns](../a-crowd-at-one-address.md).

**Tests.** `CrowdedPeer.*`, the client's `crowd_test.cpp`, `Admission.ACrowdIsGivenTurns*`, `Admission.ARefusedJobIsToldToWait*` and `Admission.AJobThatHasGivenItsEventsUp*`.

**Still open.** On a quarter of a core, the crowd's arrival [still leaves reports 18 s late](../a-crowd-at-one-address.md#figures). Most of that was [2181](2180-2182-a-full-fleet.md), which is fixed.

**Cost.** In a crowd, a refused job may find new room up to two minutes late. A new process whose first seed hangs begins 250 ms later, and one that began in an outage up to 2 s later.
