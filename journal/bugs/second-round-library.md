# What broke the fixes of 137 to 153

**Found by** the tester of the library and MPI.

| how it showed | cause | fix | test |
|---|---|---|---|
| `exit(3)` was a clean end with a `thread_local` or late static worker, and a crash with `atexit(close)`. | Those run before any handler that the library can have registered, so it did not know of the exit. | An end or a close looks for `exit` among its callers. If it is there, the act is put off to a handler that runs next and has the status. Registering the hook again and again is gone. | `Status.*` |
| A child that was forked during the parent's exit hung in `holdup_worker_open`. | It registered that hook, and had inherited the list's lock. | The same. | `AChildThatIsForkedDuringTheExitMayOpenAJob` |
| With one peer down and a name server that takes 300 ms, every fork took 300 ms: 20 tasks in 6 s against 2,113. | The fix of 149 waited for a look-up for 0.5 s, and one was always under way. | It waits 10 ms, and then only while that thread is not asleep. The script now does 1,417 tasks, and 1,620 with a quick server. | `AForkDoesNotWaitForANameServer` |
| A worker that had moved to another process and died there became `ended`. | The first process noted a relay's late send, and that note ends with an end. | Such a note ends no living worker. | `ARelaysLossInAnEarlierProcessEndsNoDeadWorker` |
| So did one whose first process woke from a pause and repeated its old end. | The ledger took any end for the worker's. | A job's record has the process that ran each worker last. An end with no events from another process does not count. | `AnEndFromAnEarlierProcessDoesNotHideALaterOnesDeath` |
| A worker that is opened for each batch stayed `ended` and unlisted when its lives were refused at a limit, or dropped whole from a full buffer. | Nothing is expected of a worker that has ended. | The source tells the holders of each such window, before it vouches for the worker, and the seal lists it. | `OneThatItsSourceHasGivenUpIsSilentInItsOwnWindow`, `OfALaterLifeThatIsRefusedAtALimitIsToldAsLost` |
| At 60,000 openings a second the shipper stopped for good, and the process took 1.7 GB. | Sampling was quadratic in the lives that had come and gone, and each counted towards the buffer. | Those are not sampled, and a worker counts once. It now took 0.5 GB. | `OfOneWorkerCountOnceTowardsTheBuffer`; the sampling only by the script |
| A worker that is opened for each 60 ms task was `ended` after SIGKILL. The tester of the workers' lives found this one. | An end was sent at once, and the next life only when the slice was over. | An end waits for its slice too, which costs up to 0.1 s. | `AnEndIsNotSentBeforeItsSliceIsOver` |
| A child once spun in the fork gate. | Probably the parent's exit had removed the fork handlers in the middle of the fork. | They have no owner, so they stay. | none; it was not seen again |
| A retry after an exception was a `conflict`. | An abandoned life's last slice was cut as if it had run on, if the slice had just ended. | It is not cut past its last moment. | `AbandonedLife.IsNotCutPastItsLastMoment` |

**Left.** If the shipper is still behind when the process exits, as at two and a half times the limit on openings, the lives that it never read are in no report. A close may take 0.5 s
longer than it is told, and waits for the program's own callback, whose context it must not outlive.

**Cost.** A job's record has up to five more bytes for each worker. Each `holdup_end` and `holdup_close` unwinds up to 128 frames. A fork can still catch the resolver in the microseconds after a slow answer; that was not seen.
