# Part of 348: an mpi4py rank that calls `sys.exit(1)` reads as ended

**Found** in the project's own records. The rank waits in `MPI_Finalize` for the others, so its status comes only after theirs, and reports are `complete` meanwhile. It is open, after two fixes that were undone.

**Cause.** Python handles `SystemExit` without leaving it in `sys.last_value`, and tells no hook the status.

**The first fix** noted where the outermost frame stood during a failing `sys.exit`, and looked whether it had stopped there. A tester (a model) showed that a program
which caught such an exit, and later left by `exit(0)` in the same outer call, had all its ranks listed. It also missed `raise SystemExit(1)`.

**The second fix** made `SystemExit.code` a property, since only the interpreter reads it while no Python code runs. That meant changing a built-in type's dictionary, and wrapping `sys.exit` for Python 3.11.
Twelve kinds of exit behaved alike with and without it, and we took that for enough. Another tester (a model) then found three programs that exit with 0 without the recorder, and with 1 under it:

- A dataclass that derives from `SystemExit` and has a field `code` takes the property for a default, and cannot be defined.
- A `sys.exit` that was imported before mpi4py cannot be pickled as a process's target.
- A program's own `sys.exit` could no longer be called with a keyword.

The job comes before the diagnosis, so both were taken out.

**Test.** The case `status` of `test_a_rank_that_raises_is_missing_while_the_others_go_on` is the expected failure. Another rank in it catches a failing exit and then ends well, which the first fix got wrong.
