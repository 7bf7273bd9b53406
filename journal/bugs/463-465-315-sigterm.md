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
| A handler that makes one prepared write and dies at once | On three busy cores, 49 of 50 test programs still committed their cut-off input. A second trial, with a handler of two system calls, gave 27 of 100 on two idle cores and 14 of 100 on busy ones. Corking the write gave 29 and 18. With no handler none did. |
| An io_uring poll of a signalfd, linked to a send | The poll completed, but the kernel cancelled the dying process's send. |
| A witness process, which read the job's status and delivered a prepared goodbye | It was the first fix, and was taken out again. |
| A `poll` of a signalfd, whose result lies in a corked socket | The prototype told of 200 of 200 stops and of none of 200 kills, and no program committed anything. It is the fix. |

Two testers (models) found these faults in the witness.

| script | what showed |
|---|---|
| `container_stop_pages` | The kernel kills the witness as the container's first process exits, so 15 of 16 stops read as crashes. |
| `launcher_collects_witnesses` | A launcher adopted the witnesses, took them for its workers, and exited early. |
| `entrypoint_script_stop_pages` | To avoid that, a witness started only under a list of known first processes. The list missed a script, and no list can see a subreaper. |
| `sigterm_gives_false_complete` | A goodbye that is made beforehand can be out of date. |
| `mpi_sigterm_pages` | The MPI recorder's copy of the library had no witness. |

The first two have no cure: any process that outlives the job is adopted by someone, and dies with its container.

## Fix

A killed thread still finishes its system call. One that sleeps in `poll` on a signalfd finds the fatal SIGTERM pending, and writes that to memory. `sendfile` has already queued that very page on a corked socket,
and the kernel sends it as it closes the socket, before any parent can see the death. So the process runs no code after the signal, and nothing outlives it.

The peer at the other end files a new statement, `stop`. Unlike the witness's goodbye it claims nothing about what was recorded, so it cannot make a report complete. Reading the signalfd was rejected, as that could take the signal from the job's own handler.

## Tests

`test_a_stop_is_the_same_and_is_no_crash` compares nine programs with the library on and off, and seven of them failed with the released library. With the witness, `test_a_stop_in_a_container_is_no_crash` was an expected failure,
and the subreaper's stop read as a crash. `Stopping.BySigtermIsStatedAndStillKills` runs in every build again, and `Attend.AStop*` has the rules.

I first left the will at the start of the shipper's next round, which was too late for a job that was stopped just after its first acknowledgement.
The restored test then found that a worker whose end had been delivered, but was in no watermark yet, became `terminated`.

All ten scripts above pass, as do their controls, `sigterm_gives_false_complete --new` and `mpi_sigterm_pages --mpirun`.

## What a tester of this fix found

The tester is a model. The first four tests failed before their fixes; for the last, only the script was run before.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 816 | A false `complete`, after a block's earlier user was stopped (`sigterm_of_earlier_user_false_complete`). | A stop did not tell the vouches that its process had left. | It does, as a goodbye does. | `Attend.AVouchIsOwedAgainIfItsBlocksEarlierUserIsStopped` |
| 817 | A stop paged if the job had forked just after it opened (`early_fork_makes_stop_page`). | A child that was forked during the handshake kept the connection open. | The peer also ends a will's connection after about 2 s of silence. | `test_a_stop_is_told_though_a_child_has_kept_the_connection` |
| 818 | Stops paged while one peer was cut off from the others (`cut_off_peer_makes_stops_page`). | Only that peer had the will. | Two peers have it. | `test_stops_are_told_though_a_peer_stalls_with_them` |
| 819 | A process that had just been dismissed as lost read as stopped (`lost_process_reads_as_stopped`). | Its coordinator's stop dismissed it before any watermark told of the loss. | The last words date the last loss, and a stop soon after dismisses nobody. | `test_a_coordinators_stop_does_not_hide_a_loss_that_it_had_yet_to_state` |
| 821 | A job that kept SIGTERM blocked and then crashed read as stopped (`crash_after_sigterm_reads_as_stop`). | The note stayed while the signal was pending. | It stays for 0.1 s at most, and only under the default action. | `test_a_crash_while_sigterm_stays_blocked_is_a_crash` |

The five scripts pass, with their controls, and so does that of 818 with `--together`.

## Cost

- Each job handle has one more sleeping thread, two more connections, five more descriptors, and about twenty more small packets a second. By the socket's settings, they wake each peer about every 3 s.
- A stop loses the events that were not yet delivered, which the released handler waited for. Its window also lists the workers that had ended, and waits for its grace or for the process's dismissal.
- Worker numbers and a few flags travel outside TLS.
- It depends on behaviour that Linux does not promise, and was run only on 7.3. Where that differs, a stop reads as a crash.
- [Some stops read as crashes](../../src/client/README.md#signals). **One is a SIGTERM that the job sends to a single thread with `raise`**, which the released handler and the witness both saw.
  `test_a_sigterm_that_the_job_raises_itself_is_no_crash` is expected to fail, and two tests that used `raise` now use `kill`.
