# 157: on Open MPI 5, launches without mpirun were one job

**Found by** the tester of the connectors: two programs started by hand were both `solver-00000000`, and their events were mixed.

**Cause.** The launch's identifier is a hash of two variables that the launcher sets. Open MPI 4 starts a daemon for a lone rank, which sets
them. Open MPI 5 does not.

**Fix.** A world of one rank has nobody to agree with, so its identifier is random. It costs nothing.

**Test.** `test_launches_without_mpirun_are_jobs_of_their_own` in `tests/e2e/test_mpi_harmless.py`.
