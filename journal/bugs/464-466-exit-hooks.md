# 464 and 466: the exit hooks hung or crashed the job

**Found by** a tester of the clients (a model).

## An exit from a signal's handler hung

About half of the processes of `library/exit_from_signal_handler_hangs` never ended. The signal had interrupted `malloc`, and the library's hooks allocated.

The exiting thread now neither takes nor frees memory. It walks the list of jobs in place, asks each shipper to finish with a flag, and joins no thread. Calls that take the
library's locks block signals meanwhile, at the cost of two system calls each; recording takes none. If the shipper needs the allocator's lock too, the exit goes on after 2 s,
and [the kernel](463-465-315-sigterm.md) tells of the stop.

My first fix still hung in 17 of 40 runs, as I had given the opening thread a thread-local object, which `exit` frees. The test then found that the destructor of one of the
library's static objects initialises OpenSSL, even with the library turned off. Its static objects are now never destroyed.

The cases `exit`, `exit-with-statics` and `exit-with-one-arena` of `test_a_stop_is_the_same_and_is_no_crash` abort at any use of the allocator in the handler. They failed before the fix.

A failing exit after the close of a job with lives in doubt still allocated, as it opened that job again. Such a close now leaves a thread for about 6 s, which does that when the exit asks.
Skipping the revision inside a handler was rejected, since `SA_NODEFER` hides a handler. The case `exit-after-close` failed first.

## `holdup_end` crashed on a coroutine's stack

It unwound the stack to learn whether `exit` had called it, and a coroutine's stack may end in a dummy address (`library/end_on_coroutine_stack_crashes`).

`exit` never returns, so its return address is on a stack only during an exit. The library now looks for that word on the stack, which the kernel reads for it. That costs
each end a system call for every 2 KiB. A thread-local marker was rejected, since a thread-local worker is destroyed before it. The same test's case `coroutine` failed before the fix.

A tester of the fix (a model) found two failing exits that read as clean ends. I had searched only 32 KiB, which a destructor's buffer exceeded. And `exit` was not found at all if only a shared
library linked holdup, as in the release. `test_a_failing_exit_decides_for_a_library_with_a_deep_stack` has both, and failed first.
