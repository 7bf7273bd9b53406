# 618: a Flink job that fails several times a second is `fine` in some reports

**It stays open.** A tester of the clients (a model) found it, with a task that throws as it opens and a restart delay of 100 ms. In my run, 19 of 38 reports had no finding.

Each restart is a new run, and a window analyses only one, so the likely cause is that the failures are set aside with the others. I tried keeping the run for restarts within a second. That was worse,
as 38 of 38 reports then had no finding, and I undid it without tracing why.

`test_a_job_that_fails_several_times_a_second_is_never_fine` shows it, and is expected to fail. A job on one TaskManager whose tasks threw at their first record did not show it.
