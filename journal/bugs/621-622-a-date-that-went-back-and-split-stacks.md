# 621 and 622: a date that went back, and a split job's stacks

**Found by** the tester of the core (a model), on real processes. Each test failed without its fix.

## 621: after the peers' date went back, an old report passed for the present

Most peers' clocks stepped back an hour together, as they do on one machine. Reports stopped, and `why` showed the last one as "0.0 s ago" and exited
with 0, beside a twelvefold straggler. `status` said Healthy.

**Cause.** Every test of a report's age had an upper bound only.

**Fix.** A report whose window closes over 2.25 s in the future is not fresh. The job is then overdue, `status` names the clocks, and `report_age_seconds`
gives the distance, so the alert on lag fires. It costs nothing. The test is `JobStates.AReportFromBeforeTheDateWentBackIsNotCurrent`.

**What is left.** The job has no reports until the clocks are back where they were, since a published window is never revised.

## 622: a split job's reports did not replay

With no fault, 22 of 23 reports of a split training job differed from their replay, and a third had no `profile`.

**Cause.** A holder was asked for its part of a slice's survey only if that part had receives to probe. The same question also fetches the workers' stacks and keys,
and a job of collectives has no receives. A replay reads the slice whole, so it had them all. The tests that compare split and whole slices had no stacks.

**Fix.** A part is also asked if its samples are wanted. That is one more question for each such part and slice. The test is `Split.APartThatReceivesNoMessageStillGivesItsStacks`.
