# 1013: a rank that exited with 0 before `MPI_Finalize` read as ended

**Found by** a tester of the clients (a model), with `mpi_exit_without_finalize_ended`. mpirun stopped the other ranks and exited with 1, and nothing paged.

**Cause.** The library's exit hook ends the open workers when the status is 0. For mpirun, such an exit is a failure.

**Fix.** Under mpirun the rank's worker is one that an exit never ends. A program without mpirun succeeds by its status, as does one whose user allows such exits, so those are as before.
An exit hook of the recorder's own would come too early, since a global object's destructor may still finalize.

**Test.** `test_an_exit_without_finalize_is_a_failure_where_the_launcher_says_so[mpirun]` failed before. The script now pages.

**Left.** An allowance in one of Open MPI's parameter files is not seen. The tests use Open MPI 4 only.
