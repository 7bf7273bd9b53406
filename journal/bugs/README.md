# The list of bugs

Bugs 101 to 193 were found by testers in 5e0184b, and 1 to 76 were collected from its journal, manual and tests. Each file in this folder tells of the bugs in its name, or of later finds.
The testers are models. The README's known issues name the expected failure of each open bug.

## Open

| bug | what is left | file |
|---|---|---|
| new | Four seeds of about 6,900 break promise 3 or make a report partial. They have bursts of launches and strays, or faults in a row, and are not diagnosed. Three may be false `complete` reports, so they come first. | `tests/sim/CMakeLists.txt` |
| new | Two seeds of 11,375 of `simulate --upkeep`: Healthy with one copy of the oldest window, and a drain that evicts out of order. Not diagnosed. | the same |
| new | Beside a peer of 5e0184b, a small peer hands nothing over, and all say Healthy. `Handover::has_heirs` counts only peers that send `doomed`. Found last, by a tester of the storage fixes; no fix has been tried. | [one peer keeps less](one-peer-keeps-less.md) |
| new | A process that rests through five generations; late reports after a rest. | [133](133-135-136-140-141-lives-across-generations.md) |
| 111, 1 | Retired founders that no member reaches. No complete fix exists. | [108](108-111-121-another-ledger.md) |
| 109 | Damage that spares the ledger's values. | [109](109-130-etcd-is-trusted.md) |
| 4 | A slow export is overtaken. | [4](004-exports-overtaken.md) |
| 19 | An MPI polling loop that gives up. Rooted collectives and tags shared with Fortran have no test. | [19](19-mpi-guesses.md) |
| 41, 42 | Two deaths for a window that crashes the analysis; a manifest that etcd refuses. | [41](40-41-42-windows-that-crash.md) |
| 50, 51, 52, 57 | Late reports. | [50](49-50-54-late-reports.md), [51](051-crashing-jobs.md), [52](52-57-73-late-or-unclear.md) |
| 21, 22, 23, 26, 30, 31, 32, 34, 36, 37, 67, 68 | Wrong or missing verdicts, and the tests that were eased for them. | [21](21-to-37-older-wrong-verdicts.md) |
| new | Made worse by fixes: a stage that slows among recurring phases is missed, and a deadlock with an unread message is called a dead link. | [second round](judge-second-round.md) |
| 28, 29 | A restored straggler that sends nothing. A thaw's two reports, and a hot key that outlasts its fault, have no test. | [28](028-029-catching-up.md) |
| 70 | The test of real faults still passes with half of its windows. The strict one stands beside it. | [70](70-74-76-weakened-tests.md) |

These are open and have no expected failure yet.

| bug | what is left |
|---|---|
| 21, 27 | Healthy `hpcc` and LAMMPS still drew findings in one short run on crowded cores. They have not been run on quiet ones. Four healthy Flink jobs advised a restart in 8 reports of 4,960, on shared cores. |
| 33 | A slow fetch without `pendingRecords`. It needs a new measurement. |
| 164, 169, 173 | Their traces are 16 of 17, 0 of 21 and 9 of 15 right. The known answer of 169 is disputed, and that of 173 is unfair in its six wrong windows. |
| new | [Six checks](checks-that-became-weaker.md) are weaker than they should be. |
| 69 | Known answers that were widened have not been narrowed again. |
| 74 | `overload_on_one_core` failed at its 240 workers on three crowded cores, and has not been played on a whole machine. |
| new | At 2.5 times the limit on openings, a process's last two reports, which are partial, omit a reopened worker. `holdup_close` can overrun by 0.5 s. |
| new | Healthy takes 5 to 7 ms for each retained window after a restart. All peers answer 503 if their jobs times their sync time passes 20 s. |

## Not reproduced

54, 56 and 72. 35 needs hundreds of machines. For 73 the loosened test was right.

## Stated limits

More than one failure at a time (5, 6, 7, 16, 17, 43), launches that cannot be told apart (11, 12), one token for all jobs and its renewal (58 to 61), replay by another engine (64), and goals for speed and cost (18, 53, 55, 63, 66).

## Fixed

All other numbers. 71 is fixed as far as CI's quick scenarios go: `test_the_promises_hold` now fails a report that is over ten seconds late. 65 and the manual's other contradictions were mended in the manual, where the product was right.

## From the work that CI refused

Its fixes were ported where they applied. [Its journal](../unlanded) also mentions these.

| bug | now |
|---|---|
| A launch that takes over crashed workers is `refused` for a window. | Fixed with 146. |
| Sources send a third copy when all peers are slow. | Fixed with 154. |
| A lost peer's slices all go to one survivor; a lost question holds a window for 30 s. | Fixed with 49. |
| A mildly ill machine takes the verdict. | Fixed; shown only by unit tests. |
| A saturating hot key flickers. | It is named sooner; the flicker was not checked. |
| Engines alternate beside a slow old peer, or one that returns gives a false `none`. | Open, as 34. |
| `--last` counts from the clock, so an export is empty while reports are late. | Not tried. |
| Readers make reports late; 256 jobs with an incident each are 15 to 21 s late; the scout surveys ahead for many large jobs. | Not tried. |

## Leads

- A worker that reopens just as a window is sealed seems to be listed as `silent`.
- The wait for an exited process leaves little room: a report took 9.7 s with an emptied peer.
- A job of 400 workers with 4,000 operators outgrew its estimate slice after slice, and had no report for a minute.
- A bad value in a running member's database goes unseen under Healthy. A pin whose version byte is damaged is copied unchecked.
- A rank that exits cleanly and returns every 3 s gets an all-clear. A micro-batch source with a backlog draws "Fetches are slow".
- A relaunch 24 to 30 s after a harmed run may end the alert and raise it again. Reports do not age out while no job runs.
- Any failed read deletes a pin, so a passing error could delete its last copy. A peer that wrongly finds its seat taken stops its member until it is restarted. An older peer tells nobody the time, so 44 may remain in a mixed cluster.
- Sources give up a handshake after 2 s and dial again at once, which may keep a busy peer from finishing any.
- Fork handlers of a program's own allocator, a `dlopen` constructor that calls MPI, and MPI sessions from several threads have not been tried.
