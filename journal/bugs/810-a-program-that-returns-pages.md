# A healthy program that returns to its first query pages (810)

**Found** by a tester, a model, with `spark_healthy_program_pages`: query A, then B, then A at its old pace had a confirmed finding for good. 2a8abeb7 has it.

**Cause.** A job on demand is learnt afresh when most of its work passes to other operators. The driver's own work, which goes on in every program, counted in that. So the change to B could be seen while the change back was not, and A was held to B's pace.
If B was short, A was also kept as a possible part of a longer step, and nothing ever took that back.

**Fix.** The dispatcher's own operators are left out of the comparison. If a kept stage returns at its usual cost, and the work between stays away for eight steps, the job is learnt afresh.

**Test:** `Demand.AProgramThatReturns*`, whose three forms all failed before the fix. The script does not always show the bug: it passed in the one run before the fix that was made for this.

**Cost.** After a B of under 8 s there can still be a finding for those eight steps, which is too short to page.

**Afterwards.** In the one run after this fix the script showed the bug again, in 70 of 70 reports. So the real program has a further cause, which the test lacks.

## The further causes

A real PySpark program went through three queries and returned to the first three times. It had 48 windows that were not `fine`, and 37 harmed seconds in one spell.

- One long first step made a stage that had been away for 15 s count as having run lately.
- Only the second query counted its results. So the rate of results was its alone, though the job's lessons went back to the first.

The rule that compared numbers of lessons is gone. Each stage now knows in how many of the windows behind the usual pace it ran. A slower job is learnt afresh if the stages behind that pace have ceased,
and those that run now hardly did then and cost what they used to. The recording then has 5 windows that are not `fine`, and none is confirmed.

**Test:** `Demand.AProgramThatReturnsIsNotHeldToAMeasureThatItNeverHad`. My first version counted from the job's last fresh start, and left the second cause.
