# 1850: `holdup run` changed its command

**Found by** testers (models), with `doubled_sigterm_kills_dask_scheduler`, `absent_cluster_changes_mpirun_status` and `launcher_breaks_job_control`.

**Cause.** The launcher passed on signals that the command had had too. It passed on no suspension, and left a command with its own group in the background. It waited 2 s for an absent cluster, so another rank exited first. In that wait it swallowed Ctrl-C. Its reporter outlived SIGTERM, and was left as a zombie.

**Fix.** [A witness, job control, and no needless wait](../the-launcher.md).

**Cost.** One more small process for each launch, which wakes four times a second. A signal to the launcher alone arrives 0.2 s later.

**Tests.** `test_run_harmless.py`, and `Endings.TheLauncherStaysOnly*`.
