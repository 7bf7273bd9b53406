# The list of bugs

Bugs 401 to 628 were found by testers in 2a8abeb7, and 301 to 365 were collected from its records. Bugs 201 to 249 were found by testers in 5d27c27. Bugs 101 to 193 were found by testers in 5e0184b, and 1 to 76 were collected from its journal, manual and tests. Each file in this folder tells of the bugs in its name, or of later finds.
The testers are models. The README's known issues name the expected failure of each open bug.

## The bugs of 2a8abeb7

These are fixed, each as the file with its number says.

| kind | fixed |
|---|---|
| Stored data | 306, 401 to 405, 407 to 411, 601 to 608, 622, and most of 301 and 406. 302 was no loss. |
| Missing workers | 307, 421, 423 and 426. |
| Peers | 313, 320, 441 to 448, 621, 623, 625 and 626. |
| Harm to the job | 315, 461 to 464, 466 to 471, and 611 to 617. |
| Answers | 333, 501, 503 to 514, 516 to 518, and 520. |
| The page, the chart and the manual | 350 to 352, 531, 532, 535 to 538, and 540. |

These are open, the worst of each kind first.

| bug | what is left |
|---|---|
| 422, 309, 310 | False `complete`: a reused block, and a replaced process that runs on. [A patch](../unlanded/vouches-by-process.patch.xz) passes the scripts of 422, 310, 424 and 425, but 17 of 300 `--elastic` seeds and 10 of 160 `--lives` seeds fail with it. Three of those list a process that finished before its vouch, and the rest are not traced. It also widens three of the oracle's excuses. |
| 424, 425, 427 to 429, 308, 347 | Workers are listed wrongly, many vouches stop a job's reports, and a relayed `latest` goes back. |
| 627 | A shedding elastic job names its new workers under `missed`. A shed segment moves the next watermark's `unacknowledged_from` back, and `note_workers` then marks workers that had not begun. |
| 304, 305 | One upgrade of 36 jobs gave other reports. `upkeep/upgrade.py jobs=36 seed=1` from 5d27c27 then showed 64 faults on busy cores, the last a `complete` report with 68 events against 94; no control was run. A recovery while the ledger grows is safer, and not proved safe. |
| 301, 406 | A restore sets aside the reports that are newer than the ledger's backup. With full quotas, an absence can still evict a sixteenth of the pins. Beside a drained peer that is not yet removed, a reboot of 20 s cost 6 of 16: `Pinner::copy_missing` lets every copy evict while any peer is `draining`. |
| 449, 314, 303 | 2,000 jobs collapse six peers. |
| 624 | A job that outgrows its link in two steps never sheds. `weight_of` counts only the events that reached the last manifest. |
| 628 | `feed` drops events when its job sheds, though the manual says that it waits. |
| 318, 319, 321 to 330 | Late reports and needless shedding. None was looked at again. |
| 465 | A default SIGTERM in a container reads as a crash. 2a8abeb7 did not have this form, which is the price of 463's fix. |
| 316, 317 | The adapters' cost is not shown, and the CUDA path has never run. |
| 331, 332, 334 to 346, 348, 502, 515, 519, 618 | Wrong or late answers. 331, 338, 340, 343, 502 and 515 are mended in part. |
| 533, 534 | The page just after a relaunch, and its unsteady text. |
| 539, 354 to 357 | Four of the manual's contradictions need fixes in the product, and the version is still 0.4.0. |
| 358 to 365 | The checkers' excuses, and the tests that were loosened. A second reader found two more. The census now excuses a report that any one peer has retired, and should need all keepers but one to have done so. `Stopping.BySigtermIsStatedAndStillKills` allows the goodbye to come after the death, and sanitized builds skip it. `Overload::end` lets new requests overtake queued ones, and should send those in order. |

Fixes for 301, 307 and 313, teams, renewal and a shorter manual had once been written on branches. Those branches were lost, with the record of their last check, so the bugs were fixed afresh.

These are leads that nobody has followed.

- One more random draw for each starting peer, which changes only the stories of the seeds, failed `simulate --elastic 27` and five scripted tests. In that seed a source expires every 3 s without end.
  The tests were `StalledNeighbour.OfTheSameSize*`, `Overload.OfTheAnalysis*`, `Overload.ByAnElasticJob*`, `Placed.OnEitherSideOfAMove*` and `Upkeep.TheFloorRisesToWhat*`. The draw was dropped, so they pass again with nothing mended.
- After all peers' dates jumped two days ahead, a job had no reports. With TLS, a date over two days behind should fail to connect.
- Changing all credentials of a fleet once gave six false `complete` reports. That looked like 426, and has not been run since its fix.
- Two drains did not end in 60 s, one beside a full disk and one with slow syncs. A restart beside a full disk stopped reports for 26 s.
- `upkeep/restart_lets_small_peer_erase_history` still said that its bug showed in one of two runs, though the history was about what the budget holds.
- The planner still seats a peer whose disk hangs, a ledger seat may go to a full disk, and an export is renamed without a sync.
- When a gap in the reports has only aged out, `why` says that the cluster was down. A starting peer does not seem to catch a failed sync.
- A Java recorder now takes a monitor that a caller of `worker.now()` may hold. The witness's `LD_LIBRARY_PATH` can end with a colon.
- `accuracy --tasks --elastic --tell 50` is worse than in 2a8abeb7 for seeds 93000061 and 93000102.
- No new tester has run the fixes of restores, failing disks, Java, Spark, Flink and MPI, nor those of 505, 506, 510 and 520.
- Repeated `MPI_Iprobe` made a fivefold straggler thousands of times slower, and `MPI_Ibarrier` briefly drew a false `slow_link`.

## Older open bugs

| bug | what is left | file |
|---|---|---|
| new | One elastic seed in 500 fails, mostly with a needless listing. | [elastic jobs](../elastic-jobs.md#seeds-that-fail) |
| new | One of ten new situations is missed, and a lone hang in a farm takes 32 s to confirm. | [situations](../new-situations.md) |
| new | Cold executors, stale advice, one-task rounds and run-once stages on the new engines. | [new engines](../verdicts-on-new-engines.md) |
| new | Five of the oracle's excuses are wider than their reasons. | [the second reading](../second-reading-of-the-known-bugs.md) |
| 224 | Noisy hosts are confirmed less often, but still are. | [confirmation](../confirmation.md) |
| 246, 353 | The page leaves some operators unjoined. | [the job's shape](../job-shape.md) |
| 69 | Known answers that were widened. | [the judge](judge-fourth-round.md) |
| 111, 1 | Retired founders that no member reaches. No fix is possible. | [108](108-111-121-another-ledger.md) |
| 4 | A slow export is overtaken. No fix is possible for every reader. | [4](004-exports-overtaken.md) |
| 50, 52, 57 | Late reports. | [50](49-50-54-late-reports.md), [52](52-57-73-late-or-unclear.md) |
| 31, 32, 36, 67 | What is left of these, the events cannot tell, and the verdict says so. | [21](21-to-37-older-wrong-verdicts.md), [overlooked evidence](../evidence-that-was-overlooked.md) |
| 21, 27 | Short leads in `hpcc` and LAMMPS. | [twenty minutes](021-027-169-twenty-healthy-minutes.md) |
| 70 | Other work on the cores can draw a finding in the test of real faults, which is skipped if that takes 3% of a core. | [70](70-74-76-weakened-tests.md) |

These are open and have no expected failure.

| what is left | file |
|---|---|
| After all peers have died, the backlog waits a whole grace. | [grace](a-grace-after-every-full-restart.md) |
| In SQL jobs, a cut can briefly read as a hot key, a deadlock or a slow link. | [the judge](judge-fourth-round.md) |
| A C++ worker that a destructor leaves on the heap can end cleanly in a second exception. | [guesses](guesses-about-failing-and-waiting.md) |

[Six of the first testers' scripts](the-last-check.md#the-first-testers-scripts) do not pass as written. Five look for a job's last report before the grace for returning workers is over, and [the journal](131-144-workers-that-return.md) shows why no shorter wait is possible.

## Not reproduced

54, 56 and 72. 35 needs hundreds of machines. For 73 the loosened test was right.

## Stated limits

More than one failure at a time (5, 6, 7, 16, 17, 43), launches that cannot be told apart (11, 12), a close that gives up on a cluster that has taken nothing for 3 s (the rest of 156), one token for all jobs and its renewal (58 to 61), replay by another engine (64), and goals for speed and cost (18, 53, 55, 63, 66).

## Fixed

| bugs | file |
|---|---|
| 201 to 203, 228, and the older bugs of lives and launches | [membership](../membership.md), [the library's statements](../library-statements.md), [the oracle](../strict-oracle.md) |
| 204, 206, 207, and the older bugs of eviction, handover and holds | [the retention floor](../retention-floor.md) |
| 47, where peers may use `pidfd_getfd` | [47](47-56-the-ledger-stops.md) |
| 205; 208 | [stale names](205-stale-names.md); [the watch](208-a-watch-that-skips.md) |
| 209, 230; 210, 229 | [newer MPI calls](../mpi-newer-calls.md); [the Flink agent](../flink-agent.md) |
| 221, 231, 232; 223, 225, 226; 227 | [harm](../harm.md) and [confirmation](../confirmation.md); [the machine or the work](../machine-or-work.md); [named waits](../named-waits.md) |
| 222, 169, 30; 22, 26, 33, 68 | [overlooked evidence](../evidence-that-was-overlooked.md); [harm](../harm.md) |
| 233, 241 to 244 | [pages and the page](233-241-244-pages-and-the-page.md) |

So are all other numbers. 71 is fixed as far as CI's quick scenarios go: `test_the_promises_hold` now fails a report that is over ten seconds late. [65](62-65-71-the-manual-and-what-ci-plays.md) and the manual's other contradictions were mended in the manual, where the product was right.
So are the later finds that have a file here and are not listed above. [The last check](the-last-check.md) has what was run at the end, and [another file](what-the-fixes-cost.md) what the fixes cost.

## From the work that CI refused

Its fixes were ported where they applied. [Its journal](../unlanded) also mentions these.

| bug | now |
|---|---|
| A launch that takes over crashed workers is `refused` for a window. | Fixed with 146. |
| Sources send a third copy when all peers are slow. | Fixed with 154. |
| A lost peer's slices all go to one survivor; a lost question holds a window for 30 s. | Fixed with 49. |
| A mildly ill machine takes the verdict. | Fixed; shown only by unit tests. |
| A saturating hot key flickers. | It is named sooner; the flicker was not checked. |
| Engines alternate beside a slow old peer, or one that returns gives a false `none`. | A slow stage now outlasts a change of engine (34). |
| `--last` counts from the clock, so an export is empty while reports are late. | [Fixed](last-seconds-are-empty.md). |
| Readers make reports late. | [Fixed](readers-holes-and-missed-minutes.md). |
| 256 jobs with an incident each are 15 to 21 s late; the scout surveys ahead for many large jobs. | 48 such jobs were on time, and 256 were not run. Six large jobs on small peers loaded 38% of their slices twice. |

## Leads

- The wait for an exited process leaves little room: a report took 9.7 s with an emptied peer.
- A job of 400 workers with 4,000 operators is analysed in 3 to 8 s a window, and has not been shown to keep up.
- 42 and 51 are fixed only as far as scripted tests show.
- Members came and went on saturated cores while the ledger held hundreds of MB. By reading, one that restarts beside a half-full, busy ledger may not finish loading until that shrinks, as etcd keeps 10 s of history.
- By reading, one long stall of a ledger member's check puts the next off for fifty times as long, and a shortage of disk during an export may trigger no repair.
- With all peers cut from each other, two exports were short and said that the rest had aged out. That was before [a fix](a-cut-off-peer-says-aged-out.md) that should cover it.
- An mpi4py worker that raises sits in `MPI_Finalize` as `ended`. In a shuffle with no outputs, a receiver that gets nothing reads `none`. Healthy jobs with random keys drew short findings on loaded cores.
- A new run with a minority of its workers lost two or three windows after an outage, which were listed.
- One window of a backlog was all `silent` on saturated cores.
- With 36 jobs on three busy cores, an upgrade from 12ef6d5 once had `complete` reports that lacked a reopened worker's events, and a new peer that was not ready for 60 s. There was no control.
- A clock that drifts by 8% outruns the library's correction.
- An outage of 5 s every 30 s is `standing` from its second time. A crash loop with no `run` counts too many restarts. `test_lammps_straggler_is_named` fails on badly crowded cores.
- A rank that exits cleanly and returns every 3 s gets an all-clear. When all ranks spin from a phase's start, the verdict is `unknown` for a minute. A mild straggler is missed when every worker's cost wanders.
- An export in JSON Lines that is cut where no worker runs is read as whole. `incidents/summaries` is outside the disk budgets. Compressing timelines and checking pins are outside the readers' turn.
