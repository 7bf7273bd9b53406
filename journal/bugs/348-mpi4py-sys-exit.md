# Part of 348: an mpi4py rank that called `sys.exit(1)` read as ended

**Found** in the project's own records. The rank waits in `MPI_Finalize` for the others, so its status comes only after theirs, and reports were `complete` meanwhile.

**Cause.** Python handles `SystemExit` without leaving it in `sys.last_value`, and tells no hook the status.

**Fix.** The interpreter reads the exception's `code` in order to exit, and nothing else reads it while no Python code runs. The recorder makes that attribute a property, and notes such a read.
Python 3.11's `sys.exit` makes no exception at all, so a wrapper makes one for a number or a text.

**My first fix was wrong.** It noted where the outermost frame stood during a failing `sys.exit`, and looked whether it had stopped there. A tester (a model) showed with `mpi4py_clean_exit_is_silent` that a program
which caught such an exit, and later left by `exit(0)` in the same outer call, had all its ranks listed. It also missed `raise SystemExit(1)`.

**Test.** The cases `status`, `text` and `raise` of `test_a_rank_that_raises_is_missing_while_the_others_go_on` failed before. Another rank in each is the control. They run on Python 3.11.
Outside CI and without MPI, twelve kinds of exit gave the same status and error output with and without the hooks on 3.11, 3.12 and 3.14.

**Cost.** The recorder changes a built-in type's dictionary, which Python does not promise to allow.

**Left.** Before Python 3.12, `sys.exit` with another kind of object, or one that was imported by name before MPI began, is still unseen until the others finish.
