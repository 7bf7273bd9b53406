# 2006: a task that failed with no records "has more records"

**Found by** `test_the_reports_do_not_accuse_a_replacement_executor_for_its_cold_start`, once the fix of 1812 no longer called that job stopped. The suspect was there in 0.6 too, behind the lost executor.

**Cause.** A long task is taken for large while it runs, as its records are not counted until it ends. This one stood for 8.5 s beside a lost executor and ended with none. An end with no records measures nothing, so the guess stood, and was then told as a fact.

**Fix.** While a worker is silent, an unfinished run with no records and no CPU time is not measured as an overrun.

**What failed.** Withdrawing the guess when the task ends. Its finding was accused by then, and lingered for three windows.
