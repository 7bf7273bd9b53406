# 51: crashing jobs starve the others

**Found by** a stress test, and shown again by a tester: five jobs a second that are killed after 2 s, beside a steady one.

**Cause.** A dead job is reported as silent for 60 windows, so some 250 jobs are each polled, fenced, sealed, analysed and published every second. They also fill the limit of 256 jobs.

**Tried first.** The sealer polled a dead job's holders about twenty times a window, and now rests for half a second while nobody is sending. On four cores of a busy machine, one run each, the peers used 1.1 cores
in place of 3.5 with 75 such jobs. With 250 they still filled the cores, and the steady job's worst delay was 39 s, against 25 s before. So polls were not the limit.

**Fix.** While more than 16 jobs are silent, those that have been for 5 windows are closed. Closing every dead job that soon would have cut short the reports of the usual case, one job that has died.

**Tests.** `Lives.AJobThatHasDiedAmongManySoonStopsCostingReports`, and `AJobThatHasDiedAloneIsReportedForAMinute`.

**Cost.** When many jobs are cut off at once for over 11 s, some come back in a new generation. That takes their backlog from the sixth window on, which the old one would have refused.
