# 463, 465 and 315: the SIGTERM handler changed how a job stopped

**Found by** testers of the clients and of the answers (models); 315 was known.

| script | what showed |
|---|---|
| `library/sigterm_lets_job_succeed` | The job's other threads ran on, saw their input end, committed it, and exited with 0. |
| `library/sigterm_during_fork_reads_as_crash`, `library/child_of_fork_outlives_sigterm` | A stop took 2 s, and read as a crash. |
| `library/kb315_late_handler_ignores_sigterm` | A later handler found the library's in place of the default, and the job did not stop. |
| `answers/early_sigterm_pages` | The handler came only after 3 s, so an early stop paged. |

**Cause.** There was a handler. Under the default action the kernel stops every thread as the signal is sent. A handler holds one thread, and only once that gets a core.

## What was tried

| way | result |
|---|---|
| A handler that makes one prepared write and dies at once | On three busy cores, 49 of 50 test programs still committed their cut-off input, and 14 of 50 if the main thread was busy. With no handler none did. |
| An io_uring poll of a signalfd, linked to a send | The poll completed, but the kernel cancelled the dying process's send. |
| A witness process | It is the fix. |

## Fix

The library installs no handler. Each job handle starts a witness, and keeps a prepared goodbye in memory that the two share. A robust mutex wakes the witness when the job's
process dies. It reads the status, and after a SIGTERM or an exit with 143 it has a peer file the goodbye. Neither the protocol nor the peers changed.

The witness is `libholdup.so` itself, run by the dynamic loader. A go-between with no exit signal spawns it, so the job has no child, gets no SIGCHLD and runs no fork handler.
The goodbye is up to a round old. So it closes only the window of the death, and lists every worker that may have run in it.

## Tests

`test_a_stop_is_the_same_and_is_no_crash` compares nine programs with the library on and off, and seven of them failed with the released library. `Wills` checks the statements.
With `clone`, `memfd_create`, `pidfd_open` or `process_vm_readv` refused by a seccomp filter, and as a container's first process, one of those programs still saw no child, signal or fork.
Of 160 jobs that were stopped at all moments of a window, every one was `terminated`, and no window listed its worker as crashed.

I first started no witness once 16 ended ones were uncollected. A first process that collects orphans only now and then has that many after any large stop, and so
80 of those 160 jobs had none. The bound is now 256. I also forgot that the MPI recorder has its own copy of the library, and so had no witness
(`test_a_rank_that_is_stopped_has_not_crashed`). It is now a program too.

## What a tester of the fix found

| find | cause | fix | test |
|---|---|---|---|
| A report was `complete` without a stopped worker's last events, if a successor took over in that second. A worker that had just been opened was not listed. | The goodbye named no segment that was missing, and did not know of new workers. | It names one that never comes for each worker. Openings are noted in the shared memory. | `Wills.NameASegmentThatNeverComesForEachWorkerThatMayHaveRun`, which was not run before the fix |
| A container's launcher took witnesses for its workers, and exited early. | A container's first process adopts every orphan. | In a container there is a witness only if the first process is a known init process, a shell or torchrun. A subreaper cannot be seen from below, and is taken to expect orphans. | `test_a_containers_launcher_collects_only_its_own_children` |
| With TLS, every stop in a container with an init process read as a crash. | The kernel kills the witness as the first process exits. | None. **465 stays open in containers.** | `test_a_stop_in_a_container_is_no_crash`, expected to fail |

## Cost

- Each open job has one more process, with 0.7 MB of memory of its own.
- A stop loses the events that were not yet delivered, which the handler used to wait for. A stop early in a window may also list the workers in the window before.
- [Some stops read as crashes](../../docs/client.md#signals) that did not. The worst is in a container whose first process exits as soon as the job does.
  With the call that Linux 6.15 added refused, as on an older kernel, so did 21 of 160 stops of a tiny program whose parent was waiting for it.

**An entrypoint script.** A second tester (a model) found that no witness started under `./entrypoint.sh`, because a shell that runs a script has the script's name.
The first process is now known by its program as well. `test_a_stop_under_an_entrypoint_script_that_lives_on_is_no_crash` failed without that.

**MPI's witness** moved the client behind OpenSSL's archives on the link line, so the recorder needed the shared OpenSSL. The test of its dependencies caught that.
