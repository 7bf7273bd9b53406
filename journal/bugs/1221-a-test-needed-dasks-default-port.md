# 1221: A test of Dask needed port 8787

**Found by** a fixer (a model), who ran the newest end-to-end tests side by side. `test_a_failing_programs_output_files_and_status_are_the_same` failed in one of two runs.

**Cause.** The test was wrong. With `dashboard_address=None`, Dask's scheduler still serves HTTP on port 8787. If that is taken, it warns and names a random port, so the two runs' standard errors differ.
Its in-process transport also looks up a route to a public address, and warns where there is none.

**Fix.** The program uses TCP on loopback, and any free port. The assertions are unchanged, and a mismatch now shows both outcomes.

**Test.** Six copies of the program ran at once on three cores, half of them with the adapter. Before the fix, 8 of 40 had the usual output. After it, 60 of 60 had one output.

**Cost.** None.
