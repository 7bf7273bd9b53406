# A healthy program that returns to its first query pages (810)

**Found** by a tester, a model, with `spark_healthy_program_pages`: query A, then B, then A at its old pace had a confirmed finding for good. 2a8abeb7 has it.

**Cause.** A job on demand is learnt afresh when most of its work passes to other operators. The driver's own work, which goes on in every program, counted in that. So the change to B could be seen while the change back was not, and A was held to B's pace.
If B was short, A was also kept as a possible part of a longer step, and nothing ever took that back.

**Fix.** The dispatcher's own operators are left out of the comparison. If a kept stage returns at its usual cost, and the work between stays away for eight steps, the job is learnt afresh.

**Test:** `Demand.AProgramThatReturns*`, whose three forms all failed before the fix. The script does not always show the bug: it passed in the one run before the fix that was made for this.

**Cost.** After a B of under 8 s there can still be a finding for those eight steps, which is too short to page.

**Still open.** In the one run after this fix the script showed the bug again, in 70 of 70 reports. So the real program has a further cause, which the test lacks.
