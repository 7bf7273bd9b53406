# 1006: a rank that raised after `destroy_process_group()` read as ended

**Found by** a tester of the clients (a model), with `torch_failure_after_cleanup_ended`. torchrun exited with 1, and nothing paged.

**Cause.** An end in Python was in doubt only while an exception was under way, but a script may clean up first and raise afterwards.
The Dask adapter had the same mistake: a program that failed inside `with Client()` ended its scheduler cleanly, on another thread.

**Fix.** Both ends are always in doubt, as those of MPI and Spark are.

**Tests.** `test_a_rank_that_fails_after_its_clean_up_is_missing` and `test_a_program_that_fails_after_closing_its_own_cluster_has_not_ended` failed before. The script now pages.

**Left.** A failure more than 5 s after the clean-up still reads as an end.
