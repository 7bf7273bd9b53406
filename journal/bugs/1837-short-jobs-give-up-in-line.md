# 1837 and 1620: short jobs gave up at their close

**Found by** the tester of the library (`close_gives_up_with_one_peer_paused.py`, whose control failed too).

**How it showed.** From about the 40th short job on, `holdup_close` returned after 3 s with "the job is waiting to be admitted", whatever time it was given.

**Cause.** There were two. A close gave up after 3 s without progress, and a wait in line was no progress (1620). And the line did not move, as each stopped job counted at its full cost for a minute (1842).

**Fix.** A job that is in line is not stuck. [A short job's place counts only in part](../admission.md#no-exception-may-raise-the-room).

**Tests.** `CourierTest.IsNotStuckWhileItIsOnlyInLine` and `Demand.*`.

**Cost.** At a full cluster a short job's close may now take 9 s in place of 3, if it was given that long.
