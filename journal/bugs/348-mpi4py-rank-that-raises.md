# 348: an mpi4py rank that raised read as ended

It was an old lead in the project's records. I reproduced it with a master and three workers, of which one raises. That rank was `ended`, the job was `unknown`, and no harm was counted.

**Cause.** mpi4py finalizes after a traceback too. The end was taken back only by the exit status, and `MPI_Finalize` does not return while the other ranks work on.

**Fix.** In a process that runs Python, the recorder registers an `atexit` function through the stable ABI. If that finds an uncaught exception, `MPI_Finalize` abandons the rank. The same job then said `silent_worker` of that rank within 2 s.

**Test.** `test_a_rank_that_raises_is_missing_while_the_others_go_on` failed before.

**Cost.** The program has one more `atexit` function. 

**It first took any `sys.last_value` for a failure.** A tester (a model) found that pytest sets it for an expected failure too, so ranks that exited with 0 were `silent`. The Python binding had made and mended the same mistake.
The traceback must now begin in the outermost frame. The case `kept` of the test failed before that.

**Left.** A rank that calls `sys.exit(1)` still reads as ended until the others finalize.
