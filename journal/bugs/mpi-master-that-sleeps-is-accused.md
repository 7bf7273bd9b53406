# Under mpi4py.futures, the idle master was accused for good

**Found by** a tester of the connectors. Rank 0 was `stuck` in every report, and a rank that was then made four times slower was never named.

**Cause.** With `MPI_THREAD_MULTIPLE`, only the waits and runs of the thread that started MPI were recorded. Here that thread sleeps while another hands out the
tasks, so the rank was in one endless run.

**Fix.** If the followed thread has made no call and used under 5% of a core for half a second, a thread that sends takes its place. The first takes it back with
its next call. Following whichever thread called last would have let a heartbeat hide a long computation.

**Test.** `test_a_thread_that_does_the_work_of_a_sleeping_one_is_followed`. With the tester's script, none of 26 reports accuse rank 0, and the last 8 name the straggler.

**Cost.** A rank whose first thread is deadlocked outside MPI while another keeps sending now shows that other thread's time.
