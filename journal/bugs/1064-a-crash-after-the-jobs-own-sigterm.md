# 1064: a crash just after a job's own SIGTERM read as a stop

**Found by** a tester (a model), with `crash_after_own_sigterm_reads_as_stop`. A server woke its `sigwait` thread with its own SIGTERM, failed within 0.5 s, and paged nobody.

**Cause.** Every SIGTERM that the process sent itself under the default action was noted as fatal. A blocked one is fatal only if a handler returns or the job unblocks it, and nothing at the death tells that from a crash.

**Fix.** A job that means to die of a blocked signal has set its action first. So a blocked signal is noted only if the action or its flags have changed since the job was opened.
Otherwise the watcher also gives up its own note at once, which it would keep for 0.1 s.

I rejected these without trying them. Wrapping `sigwait` misses a signalfd, and wrapping `sigprocmask` puts the library into many more of the job's calls. Clearing the note when `raise` returns would make
a container's first process, which survives its own SIGTERM and then calls `_exit(143)`, read as crashed.

**Tests.** `test_a_crash_just_after_the_job_took_its_own_sigterm_is_no_stop` and `test_nor_is_one_after_it_woke_its_waiting_thread_with_kill` failed before. The cases `await-and-raise` and `await-and-unblock` are their controls.

**Cost.** A job that never sets the action, sends itself the blocked signal and then unblocks it now reads as a crash. The shipper makes one more system call in each round.

**Left.** A job that has changed the action, restored it, and then takes its own SIGTERM with `sigwait` reads as stopped if it crashes within 0.5 s. So does one that crashes within 0.1 s of taking a real stop in that way.
The two cases of `test_a_crash_just_after_sigwait_is_never_a_stop` are the expected failures. They are not strict, since a process that stalls for that long reads as crashed.

## A review of the library's `raise` and `kill`

| question | finding |
|---|---|
| Other libraries that define them | **One that was linked after libholdup.so was never called.** The library now calls the next definition, which it looks up as it is loaded. |
| Signal safety | **A handler that interrupted the note and never returned would have kept the jobs' lock.** Signals are now blocked meanwhile. This was found by reading, and has no test. |
| Python | **The binding's `signal.raise_signal` could not be pickled,** as `multiprocessing` does with a target. Nor, by reading, could its `os._exit`. Both now can. |
| `vfork`, `errno`, bad signals, AddressSanitizer | They behave as with the C library's functions. |
| Static links | No static library is installed, and the one in the build defines neither function. |
| `dlopen`, or a link through another library | The C library's functions come first, so the job is untouched and its `raise` reads as a crash, as the manual says. |

`test_raise_and_kill_do_the_same_wherever_the_library_is_linked` and `test_the_bindings_raise_signal_can_be_sent_to_another_process` failed before. ThreadSanitizer was not tried.
