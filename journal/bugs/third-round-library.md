# More ways in which the library harmed or misreported a job

The first three were known, from the tester of the library and from reading. The tester of the ways in found the rest.

| how it showed | cause | fix | test |
|---|---|---|---|
| `holdup_close(100)` took up to 600 ms after a burst. | It allowed the shipper 0.5 s for its last round, and then freed the buffers itself. | The shipper is given nine tenths of the time, and frees the job. The caller leaves when its time is up, and an exit waits for what was left behind. The tester's script now takes 100 ms. | `Closing.TakesNoLongerThanItIsTold`, `CountsWhatItsCallbackWasTold` |
| A program whose allocator locks itself for a fork hung for ever in its first one. | Its handler ran before the library's, which allocated. | The handlers take and free nothing, and are registered again at the first opening, so that they run first. The program's own handlers may still open and close jobs. | `test_a_fork_gets_past_an_allocator_that_locks_itself`, `ItsForkHandlersMayCloseAndOpenJobs` |
| A peer with over 2 s of handshakes queued could finish none. Shown only with a stand-in for the peer. | Each caller gave up after 2 s and joined the queue again. | Each handshake that is given up doubles the patience, to 8 s. | `ACallerOutwaitsAPeersQueueOfHandshakes` |
| With a host's clock an hour off and a slow first answer, `complete` reports lacked events, and a finished worker was `silent` for an hour. | At the jump the backlog was dropped with no word to the cluster, and the ends kept their old times. | Nothing had been sent yet, so the backlog, the open slices and the ends are moved by whole slices. Replies to requests that waited for the connection no longer set the clock. | `AWorkerThatEndedByAWrongClockIsToldOfInTheRightWindow` |
| A Python process that died with a traceback read as a clean end. | Its exit handlers cannot see the status, and a crash unwinds by cancelling tasks and closing generators. | A close in an exit handler only waits for delivery. A worker that ended in one of those ways in the last 5 s is opened again after a traceback. At first it was at every exit, which a tester showed to cause false conflicts with the worker's next process. | `test_what_unwinds_a_failing_python_process_is_no_clean_end` |
| So did a C++ program that caught an exception in `main` and returned 1. A later tester found this one. | `holdup::Worker` ended as the stack unwound. | It is abandoned then. Programs get this when they are rebuilt. | `AWorkerThatAnExceptionDestroysDoesNotEnd` |
| A malformed `HOLDUP_CREDENTIALS` or `HOLDUP_CLUSTER` ended a Python job. | `Job()` raised for every failure to open. | `errno` tells those apart. The job runs on, and `problem()` says why. | `test_a_python_job_runs_on_with_a_malformed_setting` |
| A small job took a fifth of a core to catch up after an outage. 16,000 slices took 47 s of CPU. | The courier looked through its whole backlog at each reply. | It stops after 64 for which no holder has room. | `CatchesUpInTimeThatIsLinearInItsBacklog` |

For the wrong clock I first began a new life after the moved segments, which left one `silent` report at the seam.

**Cost.** `holdup_close(0)` no longer waits for the last round, so its counters may show more as buffered. A machine that loses power in the middle of a handshake may be dialled again after 8 s, not 2.
Events stamped by a wrong clock are up to 0.1 s early, and say so.

**Left.** A close waits for a running `on_acknowledged`, whose context it must not outlive. An allocator that registers its handlers after the first job is open can make a fork wait 2 s.
More failures that read as clean ends are in [their own entry](failures-that-looked-like-ends.md).
