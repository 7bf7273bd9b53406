# 901 to 906, 1011 and 1016: whose a vouch is, and what a seal keeps

The testers are models. The seeds are those of 748082e6.

| bug | found by | how it showed | cause | fix | test |
|---|---|---|---|---|---|
| 1016 | a tester of 309's fix | A false `complete`, if the block's earlier user opened a worker after the new vouch, or the new coordinator had been a standby. | Doubt went by each worker's life, and by when the coordinator began. | It goes by the process's first opening. A vouch that is made after `coordinate`, and after the earlier one ended, is in doubt too. | `TheEarlierUserDoesNotEndADoubt*`, `AStandbysVouch*` |
| 1011 | a tester | A finished process was accused after one coordinator closed and the next crashed. | The dead coordinator's vouch ignored its successor's dismissal. | That dismissal counts. | `AProcessMayFinishAfterOneCoordinatorClosed*` |
| 901 | `--elastic 940200083` | A process expired in its first silent window. | It took over a vouch that had been dismissed before it started. | A vouch passes only to a process that starts before its dismissal. | `AVouchDoesNotPassTo*` |
| 902 | `--elastic 940200170` | A process that was stopped on purpose was listed as failed. | It had been silent since its vouch, so the block's next vouch hid the dismissal. | Vouches after its dismissal do not count for it. | `AProcessThatWasSilentSinceItsVouch*` |
| 903 | `--fleet --elastic 940900046` | No report said that a worker had been missed. | Only a second hello named it, and the first had told of the lost windows. | The life's own first window counts. | `AWorkerThatOnlyASecondLateHello*` |
| 904 | `--fleet --elastic 940900424` | A vouch was not listed. | By reading, two coordinators' vouches of the same nanosecond were merged. | The time when each began to coordinate tells them apart. | none |
| 905 | reading | Twelve silent sources of 16,384 workers made a table of 6 MB, and nothing bounded it. | Holders limit only one window's workers. | Past 49,152 workers, a source keeps its first alone, so reports stay partial. | `SoDoSourcesThatFallSilent*` |
| 906 | a lead in the list of bugs | A restart by `exec` cost 60 partial reports. | The process's id lived on, so nothing proved its source's end. | A source states its process's starting time and a hash of an address that `exec` changes. | `AProcessThatRunsAnotherProgram*` |

The tests of 901 to 903, 905 and 906 failed before their fixes. Those of 1011 and 1016 were written with their fixes, and were not run without them.

**Cost.** Each statement and each source in the table has up to six more bytes.

The scripts of 1011 and 1016 pass, and so do the seeds of 901, 902 and 904.

**The rest of 903.** Its seed still failed after that fix, until other changes gave it another story. Traced on the code of that time, both hellos were filed under one window, and their source had been out of its run, which the fix left out.
A seal now takes the earliest loss that any of a source's statements in the window tells of. The first fix also covers a replaced source, and a worker that has ended since. The three `Attend` tests from `SoWasOneThatHasEndedSince` on failed before.

**What is left.** Without address randomization, an `exec` still costs 60 partial reports. No real `exec` has been run. The bounds on workers, vouches, sources and the manifest have not been reached all at once, so their sum is not shown to fit a transaction.
