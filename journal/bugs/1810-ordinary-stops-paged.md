# 1810: ordinary stops under `holdup run` paged

**Found by** testers (models).

| script | cause | fix |
|---|---|---|
| `stopping_torchrun_pages` | torchrun exits with 1 when it is stopped, and the launcher knew only that. It also overlooked a signal that it had inherited as ignored. | It learns each recording process's own status, and counts a signal that the command handles. |
| `growing_torchrun_job_pages` | It spoke only when the command ended, so each rescale was a crash. | It tells of a supervised rank at once, and a launch with more workers counts as no restart. |
| `ctrl_c_pages_when_ranks_are_killed` | SIGINT excused 30 s, which is just what torchrun waits. mpirun exited after only a SIGCONT, and its ranks died of SIGPIPE. | SIGINT excuses 5 minutes, and SIGHUP one. mpirun's SIGCONT and exit are a stop. |
| `stop_by_srun_pages` | The reporter was killed while the promise to tell stood. | It withdraws the promise at SIGINT too, and tells the cluster itself. The job then warns. |
| `stop_pages_after_peers_were_replaced` | It called only the first addresses. | The library names three live peers, which are called first. |

An MPI rank that left by `_exit(0)` with no `MPI_Finalize` did not page, though mpirun failed. The library now says that it must close.

**Cost.** A machine that is lost within 5 minutes of a SIGINT that the job survived only warns, and a kill in that time reads as a stop. A SIGTERM to one of torchrun's ranks reads as a stop of the job. A 0.6.0 library names no live peers. [The design](../the-launcher.md) lists the endings that cannot be told apart.

**Tests.** `tests/launcher/endings_test.cpp`, and in `test_run.py` `test_a_supervisor_that_fails_*`, `test_a_stop_is_told_*` and `test_an_interrupt_*`. `Rescale.AJobThatKeepsGrowing*`, `test_mpi[_exit]` and `test_mpi[two interrupts]`.
