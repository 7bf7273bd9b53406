# Tests that failed by chance

**Found by** CI, for the first two, on a commit that had just passed the same tests on the same machine. The others showed when the end-to-end stage was then repeated on seven busy cores.

## An heir was charged with the silence of the process it replaced

**How it showed.** `test_a_process_that_takes_over_is_not_blamed_for_the_gap` found a report that listed worker 3 as `silent` and named the new process for it. The test was right.

**Cause.** The report names the earlier process if the worker was running as the window opened. That was inferred from the window's first slice: no birth in it. So an heir that was
born in the first tenth of a second got the blame. The unit test had its heir born at 0.3 s, and the end-to-end test at a moment that is left to chance.

**Fix.** The analysis knows whether the worker was alive when the last window closed, and now uses that.

**Test.** `Missing.SilenceIsNotChargedToTheProcessThatTookOver` tries twenty moments of birth. Without the fix the two in the first slice fail.
A guess that the same inference blames a process that had ended was wrong in the case tried: `SilenceIsNotChargedToAProcessThatHadEnded` passed before the fix too.

**Cost.** None.

## A poisoned window killed too few peers

**How it showed.** `window_crashes_the_peers_that_analyse_it` failed with "peers died 1 times". Its other complaints, of unreported and stuck windows, looked like lost events but only came from the scenario ending early.

**Cause.** The test was wrong. It asked for at least two deaths, to be sure that the poison had worked, because a peer once had to die twice to bar a window. Since [bug 41](40-41-42-windows-that-crash.md) the second
death is a child's. Whether another peer is asked, and dies, before the first is back is a race.

**Fix.** The test asks for one death, and still for a report that says `fault`. It had allowed nine deaths in all, and now allows a peer one for each window that the poison can reach.

## A complete report seemed to lack a quarter of a worker's events

**How it showed.** `test_recordings_made_apart_on_wrong_clocks_are_checked_together`: "the report counts 1334 of 1790 sent, and does not list it". That reads like a false `complete`, but the worker's
reports added up to the 15,405 events that it sent.

**Cause.** The checker was wrong. A clock that is 112 ms off moves events across a window's edge, and the checker allows for that at the worker's highest rate. It took that rate from the counts of windows.
The fastest window was the last, in which the job ran for under half a second.

**Fix.** A window's count is divided by the time for which the source ran in it. A first try took the rate from the largest acknowledged segment. The checker's own tests refused that:
a library that moved too many events would have widened its own allowance.

**Test.** The kept recording fails before the change and passes after it. Recordings on the peers' own clock have no allowance, as before.
