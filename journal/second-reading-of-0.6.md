# A second reading of the tests and promises that 0.6 changed

A test may be replaced only by one as strict, and somebody else must check that. This reader is a model that wrote none of the changes. It read the removed and changed lines under `tests/` and `bench/` since 91d9e291, the gate's runner, and the manual's promises. It built and ran nothing, so every verdict is by reading. It did not read most new test files or the Spin models. It read a second time, up to 8245f911, after the authors had answered.

## Weaker than before

| | where | what was weaker at the first reading | now |
|---|---|---|---|
| S1 | `plan_cautiously`, and the zone case of `NoneIsSpareThatASecondToleratedFailureWouldNeed` | While a peer is away and quotas are full, a pin's only live copy can be left in that peer's zone. Losing the zone, which is one tolerated failure, then loses the pin. | Mended, with `NoneIsSpareThatTheLossOfTheAbsentPeersZoneWouldNeed`. |
| R1 | `tests/faults/checker.py`, `chain` | A gap was excused after `expired`, and now after any listing. So reports that cease a second after a crash would pass. | Mended. |
| R2 | The simulation's operator | It also dismisses processes that a coordinator or a new launch should have taken off the roster, and does so before their minute has passed. A listing that wrongly lasts for good can then pass. | Mended. |
| R3 | `ran_unrecorded` in the oracle | One lost slice excuses any listing of its worker for 61 windows. | Mended. The listing must be marked `heard`, and the worker must not run at the close. |
| R4 | `sim_unheard_coordinator`, `sim_two_coordinators`, `sim_needless_doubt` | The faults draw other random numbers now, so these seeds tell other stories, and are no evidence for their bugs. Scripted tests cover 1102, 1104 and 1110. | **Stands.** The comment now says so. |
| R5 | The simulation's workload | It never reuses a block. That is now against the rules, but the promise that a reused block is listed has only scripted tests. | **Stands.** |
| R6 | `note_relaunches` in the oracle | It allows a relaunch of a named run once any process has been dismissed. The product allows it only once all have been. | Mended. |
| E1 | `test_stops_are_told_though_a_peer_stalls_with_them` | It has no replacement under `holdup run`. | Mended, with five jobs where the old test had ten. |
| E2 | `Status.DecidesAlsoIfALateExitHandlerCloses` | Its replacement does not check that the late close accounts for every event. | Mended. |
| E3 | `Status.DecidesWhetherAnEndInDoubtStandsEvenAfterAClose` | It no longer has two closed jobs with ends in doubt, or two names. | The two names are back. The rest went with a behaviour. |
| E4 | `test_what_unwinds_a_failing_python_process_is_no_clean_end` | An interrupt passes as a clean end, as well as `terminated`. | The test is exact again. **The behaviour is weaker:** after Ctrl-C, workers that a `finally` block or a task ends read as ended, and are not listed. |
| E5 | Static and thread-local workers | No test has them end during a failing exit under `holdup run`. | Mended. |
| P1 | `Engines.CollectivesThatEndLateAreASlowNetwork` | The finding is no longer confirmed, and the test does not assert that the job still pages. | **Stands.** |
| H1 | `Stall.ARunIsNotEndlessWithinItsClocksError` | It expects `unknown` where it expected `none`, and no entry says why. It still refuses an accusation. | Explained. It follows the rule that no all-clear stands beside a loss. |
| G1 | The soak's part `live` | 95% of 126 runs lets two tests fail in every round. Each once had to pass. | Mended. Each test must pass at least once. |
| G2 | `test_fatal_errors_end_the_program` | The gate accepts a hang of the recorded run alone. The soak does not. | **Stands.** |
| P2 | `Causes.PacketsThatAreLostInsideACollectiveAreTheNetworks` | It also demanded no `slow_network` if packets were lost while a rank lacked a core. No test of `TcpTrouble` has a wait for a core. | **Stands.** |
| H2 | `test_a_hot_key_in_sql_is_named` | A real fault was confirmed from window 14, and now never is. That follows from counting input and not rows, but the evidence that the fault cost nothing is holdup's own `records`, and the recording has no independent count. | **Stands.** |
| H3 | `test_a_job_that_a_hot_key_has_slowed_is_not_fine` | It no longer checks window 8, the fault's first, whose throughput is 0.78. | **Stands.** |
| R7 | The oracle's check of `terminated` | A stopped worker's listing is excused if the report marks it `heard`. | **Stands.** It is narrow. |

## Changed with a behaviour, and replaced

- Expiry by silence, doubts about vouches, and reuse of blocks. The new stories list for longer, and the oracle's rule for leaving the roster is stricter.
- The fault checker accepts a finished worker's listing if it is marked `heard`, as its sources do record receives from that worker.
- `raise`, `kill`, the search of stacks and the wills. Without `holdup run`, three endings are no longer known, and the changelog says so.
- The three fault scenarios of restoring have the same steps, limits and seeds, but for the new command. Without the command, `RefuseAnotherHistoryUntilAnOperatorMovesTheirOwn` now allows one gap, after a refusal that deletes nothing.
- A power cut during a fourth voter's promotion now needs an operator, which is the price of closing 305.
- The plan of pins, but for S1. `AThirdCopyMakesWayBeforeAnyPinsLast` has a larger quota, and demands more.
- The limit on a slice has a floor and a ceiling where it had an expected failure.
- `Lookalikes.AStragglerThatIsANewWorkerEveryFewSecondsIsChance` names the stage, and still no worker.
- Seven mutants went with the code that they changed.

## As strict

Every expected failure that became a plain expectation has the same condition. The graders in `bench/accuracy` and `bench/incidents` have the same rules, and the fault `quota` has the same range. The other fault scenarios changed only in the paths of pages.

Three changes were in no author's list, and lose nothing that matters. `Troughs.PunctualBatchesAreNoGrowthWhereverTheWindowsEnd` looks for the texts of growth and recovery, as every all-clear now has the word "backlog". `Numbers.AMessageIsTracedToASenderThatLeftBeforeItsReceiverBegan` expects a row for the sender. The Flink job of `test_flink_causes.py` tolerates failed checkpoints.

Of the later changes:

- `alert_for` in `tests/e2e/endings.py` is stricter. It answers "none" in fewer states, and its conditions for a page and a warning are unchanged.
- The simulation gives no peer up after a restore that was announced, which is stricter, and draws the same random numbers.
- `test_upgrade.py` drops the wait of 60 windows only for 91d9e291, which no earlier run covered.
- The flood of a slice has its floor and its exact count of missing workers only in the soak now. Its load is unchanged.
- `test_an_answer_begins_no_run_in_a_subtask_that_is_running` is new in 0.6. Its bound now follows the number of slices that it read.

## The gate

Every stage of the old `scripts/test` is in the gate or the soak, with the same seeds, the same check of sanitizers' reports, and the same refusal of skips in CI. The names that are in neither list are the 39 that [the gate's entry](gate.md) gives. The lists name programs and not GoogleTest's cases, and predate the roster, so the cases were compared in the diff.
Each assertion that left the gate is made under `live`, the marker `soak` or `asserts_real_times`, and the soak runs all three.

## The manual

The five promises stand, and the third is stronger. These had been lost or were missing, and are now written:

- what a coordinator is believed about, and that collectives do not list a process;
- when a peer with an empty or old disk is ready, and the order that a power cut can need;
- the limits of an elastic job's numbers, an export's first line, `up` and `synth`;
- upgrade steps for elastic jobs with no coordinator, `expired`, ends in doubt, `KeyboardInterrupt` and `lost_per_mille`.

No call or option was removed from the header, the bindings or the commands.
