# 320: a backlog after an outage was shed

**Found by** a developer, at peak load. A tester showed it at a small load with `records/kb320_outage_sheds_backlog`: after a pause of 30 s, about 20 million buffered events were dropped, though the link carried twice the load.

**Cause.** There were two.

- A log of each request showed that some connections carried nothing for 2 s at a time after all sources had sent their first burst. The next report and the slowest third of the sources lost 3 s, which was all that a job was allowed.
- Lateness counted as lost ground up to twice the delivery time, which after an outage is the whole outage. The grace waits while a backlog arrives, so a window that needs its grace grew later all that while. Only a backlog that shrank by half a second each second was excused.

**Fix.** After an outage, only what deliveries take beyond the least since then is lost ground. The job may also lose as much as the backlog was long, up to 12 s. The bound of 3 s is there to keep an answer within 10 s, which such a job has missed already.

**Tests.** `Overload.IsNotABacklogOfWhichSomeSourcesDeliverNothingForSeconds` and `IsNotABacklogThatShrinksSlowlyBesideAnAbsentWorker` failed before. `IsABacklogThatGoesOnGrowing` checks that a real overload still sheds.

**Wrong guess.** Stale requests in the buffers of closed connections were suspected first. The log showed them all arriving in the first second.

**What failed.** The old excuse for a shrinking backlog was left in at first. Any dip in the delivery times set it off, and delayed the shedding of a real overload, so it was removed. A dip also passed for a new least, so the slowest of the last 6 s is taken.

**Cost.** An overload that begins during an outage sheds up to 9 s later.

**Not run.** `peak_dead_for_a_minute` needs a whole machine.
