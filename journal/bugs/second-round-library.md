# What broke the fixes of 137 to 153

**Found by** the tester of the library and MPI.

| how it showed | cause | fix | test |
|---|---|---|---|
| `exit(3)` was a clean end with a `thread_local` or late static worker, and a crash with `atexit(close)`. | Those run before any handler that the library can have registered, so it did not know of the exit. | An end or a close looks for `exit` among its callers. If it is there, the act is put off to a handler that runs next and has the status. Registering the hook again and again is gone. | `Status.*` |
| A child that was forked during the parent's exit hung in `holdup_worker_open`. | It registered that hook, and had inherited the list's lock. | The same. | `AChildThatIsForkedDuringTheExitMayOpenAJob` |
| With one peer down and a name server that takes 300 ms, every fork took 300 ms: 20 tasks in 6 s against 2,113. | The fix of 149 waited for a look-up for 0.5 s, and one was always under way. | It waits 10 ms, and then only while that thread is not asleep. The script now does 1,417 tasks, and 1,620 with a quick server. | `AForkDoesNotWaitForANameServer` |
| A worker that had moved to another process and died there became `ended`. | The first process noted a relay's late send, and that note ends with an end. | Such a note ends no living worker. | `ARelaysLossInAnEarlierProcessEndsNoDeadWorker` |
| A retry after an exception was a `conflict`. | An abandoned life's last slice was cut as if it had run on, if the slice had just ended. | It is not cut past its last moment. | `AbandonedLife.IsNotCutPastItsLastMoment` |

**Cost.** Each `holdup_end` and `holdup_close` unwinds up to 128 frames. A fork can still catch the resolver in the microseconds after a slow answer; that was not seen.
