# 1810: a job paged because its workers had ended

**Found by** a tester (a model), with `finished_job_pages_without_a_goodbye`. Ranks ended their workers, and left by `os._exit(0)`.

**Cause.** A job had vanished only if some life was still running. With none, its silent processes counted as a failure.

**Fix.** Such a job's [fate](../whether-to-page.md) is `excused`, which only warns. It is down only if it should be running and no process of it is heard, as it may have lost its host between two tasks.

**Tests.** `Ending.ProcessesThatLeaveWithoutAGoodbye*` and `Ending.SoDoesOneWhileAnotherStays`.
