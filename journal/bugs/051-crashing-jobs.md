# 51: crashing jobs starve the others (open)

**Found by** a stress test, and shown again by a tester: five jobs a second that are killed after 2 s, beside a steady one.

**Cause.** A dead job is reported as silent for 60 windows, so some 250 jobs are each polled, fenced, sealed, analysed and published every second.

**Tried.** The sealer polled a dead job's holders about twenty times a window, and now rests for half a second while nobody is sending. On four cores of a busy machine, one run each, the peers used 1.1 cores
in place of 3.5 with 75 such jobs. With 250 they still filled the cores, and the steady job's worst delay was 39 s, against 25 s before. So polls were not the limit; the rest was not profiled.

**Test.** `Lives.AJobThatHasDiedSoonStopsCostingReports` is expected to fail. Closing a dead job sooner, or sealing its empty windows together, is left to try.
