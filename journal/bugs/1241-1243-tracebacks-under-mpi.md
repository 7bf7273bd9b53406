# 1241 to 1243: the MPI recorder misread Python's tracebacks

A tester of clients, which is a model, found 1241 and 1242. I found 1243 by comparing the recorder's rule with the Python binding's, which had been mended of the same mistakes as 1241 and 1243.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 1241 | A C program embedded Python, outlived a snippet that failed, and exited with 0. Its ranks were listed as `silent`. e7eb671e caused this. | Any traceback from an outermost frame counted as the program's end. | An interpreter that was given no command line is not watched. |
| 1242 | A rank with `atexit.register(MPI.Finalize)` died of an exception, and reports were `complete`. | The recorder's own `atexit` function runs after the program's, and `MPI_Finalize` did not return. | `MPI_Finalize` also looks for a traceback, if its thread holds Python's lock. |
| 1243 | A rank that had kept a traceback from a generator ended well, and was listed. e7eb671e caused this too. | Such a frame has no caller once the generator has returned. | The frame must be a module's, or that of `python -m`. |

**Tests.** `test_a_program_that_embeds_python_outlives_its_traceback` and the cases `atexit` and `generator` of `test_a_rank_that_raises_is_missing_while_the_others_go_on` failed before. Both of the tester's scripts pass.
Outside CI and without MPI, I called this code from Python 2.7 and 3.6 to 3.14. My first version crashed Python 2.7, which lacks `PyGILState_Check`, so Python 2 is now not watched.

**Cost.** In a program that embeds Python, and in Python 2, only the exit status tells of a failure, as in 2a8abeb7.

**What is left.** A rank that raises inside `try: ... finally: MPI.Finalize()` reads as ended until the others finalize. Its exception may yet be caught, and a guess would page healthy jobs. The case `finally` is the expected failure.
By reading, a program that embeds Python, passes its own arguments to it, and outlives a traceback is still listed. The binding has the same limit.
