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

## Others, and what a second reader made of the changes

| test | cause | change |
|---|---|---|
| `test_the_latest_pins_outlive_every_disk` | The product: a third peer copied a pin while its second keeper was still writing it. | [Fixed](pins-at-their-quota.md). |
| `test_an_export_names_what_it_lacks_and_a_pin_outlives_either_keeper` | The product: a store that was just too small took no more events. | [Fixed](stores-too-small.md). |
| `test_a_full_budget_is_named_and_the_workers_are_not` | It waited for the long delay that this fix removed. | It waits for partial reports, and also demands Degraded. Its stores were cut to 1 MB too, with no need; the reader objected, and they have 8 MB again. |
| Three tests of Flink's causes | They waited for one sign and then asserted another, such as a backlog that had yet to grow. | They wait for both. |
| Cases of `test_mpi_preload.py` | Jobs were named for their directory, whose name is used again once a passed test's files are deleted. | Each has a name of its own. |
| `test_fatal_errors_end_the_program` | Open MPI 5's launcher died of SIGSEGV in libpmix, once, as a rank aborted. The library is not loaded into it. It was not shown to crash without the library in the ranks. | At first the run was repeated, which the reader rightly called rerunning until it passes. Now that crash, on that launcher alone, stands for any failing status. The output must still match. |
| The upgrade scenarios | The old release was built without optimisation, and was 33 s late before any peer had been upgraded. | They use optimised builds, with the same load and limits. |
| Upkeep seed 512829 | It ran long enough to fill the budget for reports, and the oracle missed the oldest. | Runs of upkeep may lack those once the store is 7/8 full. The reader had the excuse taken out of all other runs. |

`test_lammps_straggler_is_named` timed out once at a load average of 170, with its ranks nearly stopped. It is unchanged.
