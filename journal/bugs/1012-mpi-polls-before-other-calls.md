# 1012: polls beside hidden work gave all-clears if a collective came next

**Found by** a tester of the clients (a model), with `mpi_polls_before_collective_all_clear`. At a fifth of the job's speed, 9 of 54 reports were all-clears.

**Cause.** The fix of [812](812-mpi-polls-beside-other-threads.md) noticed a loop that went on only at a send or a call that does not block, and only if its wait was still open.
It missed a collective, a receive or wait for something else, and any work between the loop and the call.

**Fix.** Every loop is judged where it ends. It has really waited only if the call that ends it finds, or blocks for, a tag or a request that it polled.

**Test.** Five cases of `test_polls_are_waits_only_if_the_rank_needs_what_it_polled_for` failed before. Two more show that a loop which spins and then blocks still waits. The script now has no all-clear in 54 reports.

**Cost.** More jobs that declare threads are `unknown`, such as one whose idle loop times out into a collective. As with 812, the slow rank is not named, and `MPI_THREAD_MULTIPLE` is unchanged.
