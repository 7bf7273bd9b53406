# 1884: a relaunch in new containers had no answer for 7 s

**Found by** a tester, a model (`relaunch_elsewhere_has_no_early_answer.py`). A job was killed, and launched again under the same `run` where nothing could prove the old processes' exit. For 7 s `why` told of the dead launch.

**Cause.** The old processes stay listed as `replaced`, so every early result counted as lacking all workers. Such a result was shown only if it began a generation, and the same `run` begins none.

**Fix.** A result stands alone if none of the latest report's lives go on in it. A worker that is listed only for a replaced process is no longer absent, so a fault in the new launch is named at once. The script's first answer now comes after 0.7 to 1.2 s.

**Tests.** `EarlyRelaunch.UnderTheSameRunIsToldAsSoon` and `Early.AFaultIsNamedThoughTheProcessesOfTheLastLaunchAreStillListed` fail without it.

**What is left.** A healthy relaunch is "running, but events are lacking" until its first report, since an early answer that lists anybody is no all-clear.
