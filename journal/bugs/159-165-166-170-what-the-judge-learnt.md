# 159, 165, 166, 170, 175: the judge learnt the wrong past

**Found by** the tester of the verdicts. The further shapes came from the [everyday grammar](../everyday-jobs.md).

| bug | how it showed | cause | fix |
|---|---|---|---|
| 159 | A job with no outputs at all was `fine` for 45 s, if half of its workers slept or it began with a long run. | All patience scales with the step, which was the median over every worker and faded by 0.5 s a window. | Workers that come round eight times more slowly than the path and the outputs do not count. A length is forgotten after five windows of far shorter ones. |
| 165 | A slow database was dropped after five minutes, and a fault that followed a long incident after 8 s. | Anything that named no machine became the usual, by the age of the incident. | Only a change of load, or an `unexplained` harm that leaves half of the throughput, is accepted. It has a count of its own. |
| 166 | A worker that was slow in its first seconds was `standing` whenever it was slow again. | Its first bias was frozen after three windows. | The first bias, and a link's first delay, fall with the usual. |
| 170 | Past 64 operators, the largest of the rest was "new to the job". | The table kept the first 64 by name. | It keeps those with most time, and remembers the most that one outside it takes. Links have the same. |
| 175 | Ages stopped at 600 s. | Gaps shared the bound on usual lengths. | They are counted in slices, for three years. |

**Tests.** `Step.*`, `Past.*` and `Roots.AgesGoOnPastTenMinutes`; the elements `long-start`, `cold-worker`, `idle-stage`, `many-operators` and `ten-minutes`.

**What the first fix missed.** After a long start, a stage's usual busy time was a mean over that whole "step", far too low, so the next fault of any kind read as
more work for the largest stage. It is now taken afresh when the step collapses. Forgetting the whole past at that moment was tried first: a fault in the next two windows
was then `standing`, in 66 more windows of 1,100 jobs. And a job without outputs was `stopped` for good if most of its workers slept, as the median wait was theirs. Waits are now weighted by the work that each worker usually does.

**Cost.** A slow stage or dependency that is meant to stay is reported until the job is started again.
