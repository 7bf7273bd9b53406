# 441: A drain aborted all peers

**Found by** a tester (a model), with `stalls/drain_aborts_peers`. All four peers failed an assertion in `change_retention`.

**Cause.** Where too many peers have shed a window, the floor rises past it. That rule ignored the windows that coming reports need, and a job that restarts with a backlog needs old windows again. The assertion was right.

**Fix.** `Retention::raise_to_shed` stops at the needed windows. The floor follows once the job has moved on.

**Test.** `Retention.WhatTooManyHaveShedIsRetiredOnlyOnceNoReportNeedsIt` fails with the bound taken out.
