# A pause makes a harmed pace the usual (781)

**Found** in a tester's recording (the tester is a model). A Dask job's rounds took four times as long, and its operator paused the driver for 10 s to add a worker. All 72 later reports were all-clears, at 39% of the earlier throughput.

**Cause.** A job that runs on demand was learnt afresh after any rest of 8 s.

**Fix.** A job with a confirmed fault keeps its past through a rest of up to a minute, which is also how long an incident may lapse. Those 72 reports now name the stage.

**Test:** `Demand.APauseDoesNotMakeAHarmedPaceTheUsual`, which failed before the fix.

**Cost:** someone who has made the same operators dearer on purpose needs `holdup accept`, or a rest of a minute. A longer rest still makes a harm the usual.
