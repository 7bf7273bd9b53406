# Slow machines that two recordings named late, or as a stage (519)

**Found** by testers, which are models, in four recordings that missed the bar. Two of them pass now, and the other 94 grade as before.

| recording | how it showed | cause | fix | test |
|---|---|---|---|---|
| `flink-sql-flat-noisy` | A TaskManager that had become three times as slow was `unexplained` for seven reports. | Where costs swing, instances are compared by means. A mean weighs each window by its records, so the quick windows before a fault outweighed the slow ones. | After three windows at twice the typical cost, a busy instance's mean covers only the last two. | `RestlessStages.AWorkerThatStaysFarSlower*` |
| `lammps-slow-core` | Eight reports named a stage, where rank 0 was 1.45 times as slow as usual and had three quarters of the path. | Two more cores were 1.2 times as slow. That made the typical rank dearer, and widened what passes for chance. | A mildly dearer stage gives way to an instance that has become notably dearer still and has most of its path. No restart is advised on that. | `WrongKind.TheSlowestOfSeveralSlowCores*` |

Both tests failed before.

**Cost.** Rank 0 is now one finding for 28 s, and so it is confirmed. The job did lose a fifth of its speed for that long. Before, it was two short leads.

**What failed.** I first compared such an instance with its own past in place of its like. That gave the same verdicts on the recording, but could raise a suspect where there had been none, so I only rename the stage's finding.

## The two that still miss the bar

- `spark-succeeds-after-a-retried-task` has two leads in eleven healthy windows. In those, both slots waited for a core three times as long as before, and the job lost 23 to 29%. The lead says so and advises no restart.
  I think that the answer "healthy" is unfair to those two windows, and changed nothing. Without them the recording passes.
- `dask-long-task-has-seceded` was recorded by the earlier adapter. Its events show one unfinished task and no worker that runs anything, which is also what a task that can never be scheduled shows.
  Calling that `unknown` would end the page for a stuck job, so it stays a stop. The present adapter records such a task.
