# 1041: on a crowded core, work after a polling loop counted as waiting

**Found by** `test_a_polling_loop_that_gives_up_stops_waiting`, which failed once on overloaded cores. With 16 busy processes on the rank's core, its wait of 300 ms was recorded as 546 and 632 ms, against a limit of 600.

**Cause.** The wait [lapsed](19-mpi-guesses.md) only after 20 ms of CPU time, which took over 300 ms there. The run is dated back to the last poll, but not into slices that have been cut.

**Fix.** It also lapses when the thread has used 2 ms since a round of the shipper's, with no call in between. The same load now gives 302 to 347 ms in three runs, and twice that load gave 292 ms in one.
I did not lower the 20 ms, as their start is known only to a tick, and one poll may copy a large message.

**Test.** `LapseOnACrowdedCore.ComesAfterARoundOfWorkWithNoPoll` failed before. The first test is unchanged.

**Cost.** One poll that spans two rounds, and uses 2 ms between them, ends the wait early. A thread that gets no core at all still seems to wait.
