# The judge fails beside a slow collective, and forgets the job's usual (780)

**Found** by a developer, a model, who compared `accuracy` with 2a8abeb7 on fresh seeds. No release had it: it came with the fix of 503.

**How it showed.** A paused process in a job with collectives got one report that said "holdup could not judge this window". The past then began afresh, so a job at 40% of its speed was `fine`, and its fault `standing`.
Seed 97000281 of `--mixed --tell 50` shows that, and two more of about 1,600 jobs had the same misses.

**Cause.** A suspect that stands for the whole network has a piece with no worker. That was put among the slow workers, and the advice looked it up.

**Fix.** Such a piece is no worker. The check for contradictions, which reads every report of the accuracy suites and the unit tests, now also fails a report in which the judge failed. Before, that counted as one missed window.

**Test:** `accuracy_780_pauses_beside_a_slow_collective`. The fix costs nothing.

**What failed.** Keeping the past over a failure of the judge would make any such bug cheaper. But a past that is itself the cause then fails again, as `Verdict.AJudgeThatFailsCostsOneVerdictAndNoReport` showed, so that was dropped.
