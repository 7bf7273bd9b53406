# 465, 1001 and 900: stops that read as crashes, or as ends

**Found by** the developer of the last fix (465), a tester, which is a model (1001), and a run of the tests on busy cores (900).

| bug | how it showed | cause | fix |
|---|---|---|---|
| 465 | A job that cleaned up, restored the default action and called `raise(SIGTERM)` read as a crash. So did one that called `kill` inside its handler. | The watcher cannot see a signal to another thread. A signal that was blocked is taken by its thread before the watcher runs. | libholdup.so defines `raise` and `kill`. They note the stop in the last words, and then make the usual call. The note lasts 0.5 s. The Python binding sends `signal.raise_signal(SIGTERM)` the same way. |
| 1001 | A second SIGTERM within 0.1 s of a handled one read as a crash. | The watcher slept without polling while the first was pending. | It polls an edge-triggered epoll of the signalfd, so it can sleep and still see the next signal. |
| 900 | A worker that ended and was reopened within one slice, and was then stopped, read as ended, and its job's reports ceased. | A segment dates its life by its slice's start, which is before the stated end. | A segment with no end outlasts an end in its own slice. |

900 is the likely cause of one failure of `test_a_stop_is_the_same_and_is_no_crash[coroutine]`. That was inferred from the peers' logs, and reproduced only in a unit test.

**Tests.** The cases `raise-again` and `kill-again`, `test_a_stop_just_after_a_sigterm_that_was_handled_is_no_crash` and `Attend.AStopTerminatesAWorkerThatWasReopened*` failed before the fixes.
`test_a_sigterm_that_the_job_raises_itself_is_no_crash` is no longer an expected failure. `Stopping.BySigtermIsStatedAndStillKills` uses `raise` again, and its neighbour demands both wills.

**What was rejected, by reading.** No signalfd shows another thread's signals. `io_submit` could make a dying thread read `/proc/self/stat`, but that file does not support it.
Wrapping the job's handler changes what `sigaction` returns, and patching other libraries' tables of symbols is a risk to the job.

**Cost.** The library exports two more symbols. In Python, a traceback through `signal.raise_signal` has one more frame. A SIGKILL within about 0.5 s of such a `raise`, or of a SIGTERM that a handler has yet to take, reads as a stop.

**What is left.** `pthread_kill` and `tgkill` still read as crashes, as does `raise` in native code that is not linked with libholdup.so, such as a rank under the MPI recorder. There is no expected failure for these.
