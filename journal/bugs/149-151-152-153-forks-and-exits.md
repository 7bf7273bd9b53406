# 149, 151, 152, 153, 155: the library harmed a job that forked, closed or exited

**Found by** the tester of the clients; 149 also by the tester of outside assumptions.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 149 | A child of `fork` hung for ever, or never delivered: 6 of 28 launches with TLS. | The fork caught the shipper in OpenSSL or a static's guard, or a look-up in the resolver. | Those threads work inside a gate (`fork_gate.hpp`), and a fork waits until they are out. That also covers children that never use holdup. |
| 151 | Python's `close` corrupted the heap in 28 of 90 runs. | A worker that was open but not yet registered kept a handle to freed memory. | Handles are cleared in place, one caller claims each, and an opener looks again afterwards. A lock would have deadlocked a signal's handler. |
| 152 | With a global `holdup::Job`, `exit(3)` crashed, or ended the workers cleanly. | Its destructor ran before the exit hook, and freed rings that threads were using. | The library now learns the status first. A close during an exit frees nothing, and follows that status. |
| 153 | After `pthread_exit` from `main` the process never exited, and ignored SIGTERM. | The shipper was the last thread, with all signals blocked. | Once a second it looks whether only shippers are left, and then finishes as at an exit. |
| 155 | After a burst of 12M events, `holdup_close(500)` took 7 s. | Each event past a segment's limit zeroed room for 2,048. | A full segment makes room for one. A close also has a deadline, after which the thread is left to free the job. |

**Tests.** `tests/client/process_test.cpp` forks, closes and exits at random moments with TLS and a host name, also under the sanitizers. ThreadSanitizer lets no child of threads
start a thread, so under it the children use only OpenSSL and the resolver. `FullSegment.OnlyCountsWhatFollows` and `test_a_close_at_any_line_leaves_no_handle_to_freed_memory` have the rest.

**Cost.** A fork waits for the shipper's present step, for part of a look-up, and for 2 s at most. [A tester broke these fixes](second-round-library.md) in three ways.
