# A second reading of the speed work

A model that wrote none of it read every changed line of existing tests and scripts in `c96dcd88..aca72bae`, and five
commits of source. Nothing under `bench/accuracy` changed, nor any fault test's limit or seed.

## Changed tests

| Test | Finding |
|---|---|
| `Capacity.MoreLoadOrMoreLatenessNeverGivesMoreRoom` | Its new draws replaced the old 20,000 rounds. **Restored**, before 20,000 new ones. Both pass. |
| `Blame.AFrozenWorkerThatHaltsTheJob*` | **The workload changed, and the old one fails** in all three cases: two early answers, both `unknown`. The old script is a worker that goes on sending for 4 s with no events, so the change is right. But the new one recorded every send, and a frozen process loses its last. A case with 0.3 s unrecorded is **added**. The worker is named throughout with 0.5 s unrecorded, and only in the first two windows with 2 s. |
| `Admission.KeepsTheAdmittedJobsOnTime*` | The least number of jobs is stricter. One job may now have a place and no report, which the old check forbade, wrongly for a job just admitted. The later checks still catch it if it is late or never watched. The old count of refusals passes at the test's seed. Left. |
| `test_a_supervisor_that_fails_after_stopping_its_child`, `Endings.ASupervisedRank*` | A rule is reversed (2113). The mock now writes torchrun's error file, and the old mock would page. The README has that as 1810. |
| `Ending.ProcessesThatLeaveWithoutAGoodbye*`, `ObjectiveTerms.NoPartOfALabel*`, `RenewalSteps.OnlyAMember*` | Rules reversed on purpose (2114, 2116, 2117), and asserted as exactly. `owner=payments, billing` now takes effect in part, with a warning. |
| `Restarts.ABootTakesNothingWhileAPeerOfAnEarlierFormat*` | Narrower, as the wait now ends at a write of the job's record. That is sound: a seal of 0.6.0 compares that record's revision, and its mirror throws at a newer format. |
| `EarlyFreeze`, and the expected failures 1810, 1865, 2112 and 2113 | Stricter. |
| `simulate-mutants`, `gate_test`, `too_large_test`, `testbed.py`, two fixtures | Renamed or moved only. |

## Source

6ef7328d, 3110b287, 0515ada1, 9c7b9f0f and a002f666 (but for its roll and CPU meter) were read. No lost data, race,
dependence on the number of cores or change of a stored format was found. What is left:

- **The gate does not run the analysis on several cores under ThreadSanitizer**, as `tests/analysis` is not `THREADED`.
  Only the soak does. `SideBySide.*` passed under it once here, in 17 s.
- 6ef7328d changes how `Survey::names` and `SliceManifest::keys` are sent, within protocol 6. Builds from before and
  after it greet each other and cannot read each other's questions. No release is affected.
- `Span::share_of` (`src/wire/placement.cpp:92`) gives all holders of a rotating job equal shares. Beside a starved peer
  two of three are sent everything, so `OpenStream::bytes_due_before` reckons a third too little for older windows.
  This was not run.
