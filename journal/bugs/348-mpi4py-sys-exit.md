# Part of 348: an mpi4py rank that called `sys.exit(1)` read as ended

**Found** in the project's own records. The rank waits in `MPI_Finalize` for the others, so its status comes only after theirs, and reports were `complete` meanwhile.

**Cause.** Python handles `SystemExit` without leaving it in `sys.last_value`, and tells no hook the status.

**Fix.** The recorder wraps `sys.exit`, and notes where the main thread's outermost frame stood during a call that would fail. If the frame has stopped there by the time of `atexit`, or at the end of a `finally`,
the rank is missing at once. An exit that was caught, or that came from another thread or an exit handler, does not count.

Replacing the attribute `code` of the type `SystemExit` would see every form. I did not try it, as it changes a built-in type in a user's job.

**Test.** The cases `status` and `text` of `test_a_rank_that_raises_is_missing_while_the_others_go_on` failed before. Another rank in each is the control. They ran only on Python 3.11.

**Left.** `raise SystemExit(1)`, the built-in `exit`, and a `sys.exit` that was imported by name before MPI began are still unseen until the others finish. The case `raise` is expected to fail.
