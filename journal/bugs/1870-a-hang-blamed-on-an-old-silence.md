# 1870: every hang was blamed on a host that had only lost its telemetry

**Found by** a tester (`hang_is_blamed_on_cut_off_host.py`). A host of a training job was cut off from the cluster, and the job did 100 more steps. A rank then hung in plain sight, and the cut-off host was confirmed, with advice to restart it.

**Cause.** Silent workers were tried before every root that is in sight, and the longest silence sorted first. The one exception needed messages from the silent worker, which a job of collectives never has.

**Other forms,** which failed too: a second host freezes; the others' waits name the cut-off worker, which is itself waiting; the job's input stops; and two hosts are cut off.

**Fix.** [A silence is recent or old](../who-may-be-blamed.md), by whether the job went on for long after it began. An old one comes after the roots in sight, and after quiet sources unless a wait names it. It is still confirmed if it is the only one and nothing else explains the halt, as when all other ranks have entered the collective.

**Tests.** `Blame.AHangInSight*`, `Blame.OfTwoSilences*`, `Blame.OfSeveralOldSilences*`, `Blame.ACutOffWorkerThatOthersWaitFor*` and `Blame.InputThatStops*` failed without it. `Blame.AnOldSilenceIsNamedIf*` guards the other side.

**Cost.** If two hosts are cut off and one of them later hangs, the verdict is only a lead, as the events cannot tell which.
