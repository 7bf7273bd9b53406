# How a process ends, and when silence pages

## The problem

0.5.0 guessed inside the process how it was ending. It defined `raise` and `kill`, searched stacks for a return address in `exit`, kept a thread to revise closed jobs, and had the kernel send a note of SIGTERM through two corked connections.
The search could crash a job or ignore `holdup_end` (1191). The note covered one signal, so Ctrl-C, SIGHUP, a container's stop and an exit during an outage all paged (1303), as did a healthy job that the cluster refused (1304).

The guesses decided only one thing: whether silence pages. So the default was turned round. Silence with no word is a warning, and whoever can tell a stop from a crash says so.

[The launcher](the-launcher.md) has since been redesigned.

## The rule

A whole job that is silent pages if one of its lives failed, or if one of its sources has promised that any stop will be told (`should_run`). Otherwise the seal marks the window `vanished`, and the harm clock counts it as good.
The promise lapses when it cannot be kept: the cluster was away within five windows of the source's last word, or a peer refuses the source. `src/assembler/roll_call/vanishing.cpp` is all of it.

| question | options | choice |
|---|---|---|
| Who tells a stop from a kill in MPI, PyTorch and Dask? | A handler in the library lets other threads run on, which 0.4.0 showed. Who died first is a guess from timing. A parent process knows. | `holdup run`. The cost is a changed launch: the old one now only warns when the whole job is killed. |
| A lost host takes the launcher too. | Page for all silence, or let the launcher's presence be the promise. | The library states `should_run` while its connection to the launcher lasts. JVMs run exit hooks for every ordinary stop, so Flink and Spark promise by themselves. |
| How does the launcher know the job? | Options on the command line would repeat the adapters' naming. A file needs a writable directory, and is left behind. `/proc/PID/fd/N` can name another process's file once the id is reused. | An abstract Unix socket. It also shows when each process has gone, and who its user is. |
| One process or two? | By Open MPI's design SIGKILL follows SIGTERM to each rank's whole group, and a launcher that is still telling would die with the promise standing. That race was reasoned, and not measured. | A second process in its own session tells. It also outlasts a short outage while the launcher waits only 2 s. |
| Give the command its own process group? | It would end double delivery of a signal that is sent to the group, but the launcher would not see Ctrl-C, and would have to do job control. | One group. A terminal's signals are not passed on, as they have arrived already. |
| Where does a refusal go? | Each peer could leave the job out of its own metrics. But the harm clock is computed from reports, so the job would page just as it came back with a new token. | The refusing peer files a statement, so reports carry it. The greeting names the job and the source's random id, so a stranger cannot silence a page. |

A library from before 0.6 names no job in its greeting and makes no promise. Its job vanishes, and `why` says that a refused caller may be this job.

## What stayed

Ends in doubt stayed, as they are an explicit call, and Python's `finally: job.close()` needs them. They are now one flag and one map, with no timer while the job is open. After a close, the failing exit itself tells the cluster. That allocates, so the MPI adapter no longer uses it: a C program may exit from a handler of a fault inside the allocator.

## Wrong guesses

- I thought that dropping the search of stacks only lost a status. It had also kept a static job's destructor from freeing rings under threads that still record. So the exit hook is registered again with the first worker, and rings that are open at a close outlive it.
- A thread-local sentinel would see every exit of the main thread first. The C library frees its record during the exit, which can hang an exit from a signal's handler, so it was not built.
- A static list of closed jobs was destroyed before the shipper had finished with it, in tests that link the library statically. Three runs crashed.
- The promise was first the OR of the sources in the table. A silent job's sources expire one by one, so the last three windows turned into a warning. A unit test found it.
- Stopping a whole Flink cluster at once paged in 3 runs of 3. TaskManagers lost their JobManager while they were themselves stopping, and the old revision of closed jobs had hidden that. The agent now asks whether its own JVM was told to stop.
- CLI11 takes an argument in brackets for a list, so `holdup run` reads its command from the raw arguments.
- My Flink test first killed one of two independent pipelines. The other ran on, the health stayed `unknown`, and nothing paged in 150 s, also with Flink's full failover. 0.5.0 does the same (0 harmed seconds after 75 s). That is no silence of the whole job, and it is open as 1350. The test now runs a job with a shuffle, as it was meant to show a job whose other tasks are cancelled.
- A tester tried 31 endings, and found three kinds wrong. A container whose entry point is a shell that does not `exec` paged at its stop, as the launcher left before the job had withdrawn its promise; it now stays for that. `sh -c 'job | tee log'` hid a crash behind its status of 0, which now speaks only for the command's own process. A segmentation fault long after a survived SIGTERM was a stop; a fault now never is, and the signal counts for five minutes.
- A test read a shell's signal mask while the shell had blocked all signals to start the reader. It now has the command read its own.
- In the gate, two kills of a TaskManager read as no alert. The stored reports ended in `restarting`, which pages. The tests' helper had taken the list of jobs' `ended`, which comes before the last reports, so it now waits for those.

## What was run

| script | result |
|---|---|
| `ordinary_stops_page`, `job_that_ends_in_an_outage_pages`, `early_sigterm_pages` | They pass. The first two have 0 harmed seconds in every case. |
| `token_rotation_blinds_jobs` | 0 harmed seconds, where 0.5.0 had 79 to 101, and `why` tells of the refusal. It still exits with 1, as the library does not read its token again. |
| `upgrade_blinds_and_pages how=together` | It passes: the job stays watched. Its `next_release.sh` no longer links, so the next release was made from all of `src/wire`. |
| A 0.5.0 job and cluster, with the peers then upgraded | 0 harmed seconds in 90 s, and `why` tells of the refusal. |
| Nine older scripts of exits, forks and signals | They pass. |
| `sigterm_during_fork_reads_as_crash` | It fails by design, as it wants `terminated` with no launcher. `test_a_death_by_a_signal` replaces it. |

## Tests that were replaced

Another model checked this table, and found five checks that had been lost. Four are back. The fifth was that opening a job again forgets its ends in doubt, which it no longer does: restating an end cannot touch a later life.

| old | new |
|---|---|
| `exit_detector_test` | `Program.AnEndCountsWhateverTheStackHolds`. The same steps print "end ignored" with 0.5.0's library. |
| `own_signals_test`, `test_raise_and_kill_do_the_same_*`, `test_the_bindings_raise_signal_*` | `client_exports`, which allows only `holdup_*` |
| `tripwire_test`, `wills_test`, and the tests of a will under a stalled peer or a kept connection | `test_stops_are_told_though_a_peer_stalls`, and `has-a-child` in `test_run.py` |
| `Stopping.BySigterm*`, and the tests in `test_library_stops.py` of a SIGTERM that is raised, blocked, awaited, sent to one thread or sent in a container | `test_a_death_by_a_signal`, `test_an_end_that_only_the_launcher_knows` and `test_a_containers_stop_does_not_page`. The launcher goes by the status, so the way of the signal no longer matters. |
| `test_a_stop_is_the_same_and_is_no_crash` | `test_a_stop_is_the_same`: the same output and status, with `terminated` only after an exit with 143 |
| `Status.DecidesWhetherAThreadLocalWorkerEnds`, `DecidesAlsoIfALateExitHandlerCloses`, `test_a_failing_exit_decides_for_a_library_with_a_deep_stack`, `WithThatStatusRevisesTheFailuresOfAClosedJob` | `Status.IsKeptThoughALateExitHandlerCloses*` for harmlessness, and `test_the_launcher_tells_of_a_failure_that_destructors_hide`, `fails-after-its-close` and `fails-when-stopped` for the status. **Without the launcher these are now weaker: the end stands.** |
| `Program.AStaticJobDoesNotHideAFailure` | `exit-with-statics` in `test_a_stop_is_the_same`, as the hook's order cannot be renewed in a child of fork |
| Interrupts in `test_what_unwinds_a_failing_python_process_*` were failures | They must now not be failures. |
| `Attend.ACoordinatorsStopDismisses*`, `AVouchThatAnothersStopReleased*`, `AStopTerminatesAWorkerThatWasReopened*`, and two e2e tests of a coordinator's stop | A stop no longer dismisses others or names lives. `test_dask` in `test_engine_endings.py` stops a scheduler. |
| SIGHUP stood for a JobManager's fatal error | `FatalExit.java` makes a real exit, and SIGHUP must not page. |
| The tests of SIGTERM in MPI and PyTorch, and of a failure after `MPI_Finalize` | The same assertions, under `holdup run` |
