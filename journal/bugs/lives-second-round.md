# Lives, second round: four open seeds, and what a stricter simulation and the testers then found

## The four seeds

Each was a fault of the product. None was a false `complete`: two reports that were already partial left a worker out, one lost window was never told, and one peer was ready too soon.

| seed | cause | fix | test in `tests/peer/returns_test.cpp` |
|---|---|---|---|
| 1005563 | A job was closing for another launch when its own launch began again. A worker that had ended was asked for, and not listed, as that rule held only with no heir. | It holds for every closing generation. | `OneThatAsksWhileTheJobClosesForAnotherLaunchIsListed` |
| 1006159 | A relaunch with no `run` kept the ends of the very processes that it replaced. And a life whose first slices were lost passed for one that began late. | Those ends are dropped. A life that is first seen already running is listed. | `ARelaunchOwesTheWorkers…`, `ALifeWhoseFirstSlicesWereLostIsListed` |
| 1006030 | A source told only of its newest lost segment, whose window listed the worker. The earlier ones had no report. | The news is a range, and each window in it is looked at. | `AnEarlierWindowsLossIsMissed…` |
| 1002316 | In a cluster that had never had a job, a restarted peer was ready while a window still named its old boot. | It waits for that window. | `APeerThatRestartsBeforeAnyJob…` |

A change of the product changes a seed's story, so their passing proves little; the scripted tests do.

## Found by testers

| what showed | cause | fix |
|---|---|---|
| The tester of the ways in: a process pool with no `run` lost a third of its events as "another launch". | Two hand-overs in a second looked like an overlap. And after one in a window's last slice, nobody was the worker's last process, so introductions counted as running. | Two processes overlap only if both go on past the same slice. The one that goes on is the last. |
| There, a `complete` report lacked events. | A refusal was forgiven if any new owner had the whole window. And one that came between the poll and the fence was never heard. | The fence lists the refused segments, and each that is not sealed lists its worker. |
| The same tester: a batch that began as the rest before it was sealed lost its second. | Its first segments gave the window to the closing generation. | Once holders have read the closing, the sealer looks again, and reopens if any got in. |
| The same: a finished worker was `silent` for good after a rest. | The next generation forgot in which processes workers had ended, and took a return for a relaunch. | It inherits them, and a return in any of them is no relaunch. |
| The same, as a lead: an end that was lost in a long outage left its worker `silent` through the backlog. | It was repeated in the present slice. | It is repeated where the backlog begins. This has no test of its own. |
| The tester of the storage: a worker that reopened as a window was sealed was `silent` in it. | Only some of its introductions got in. | Each says when its life begins, and the record keeps that. |

## Found by the simulation

It now demands `missed` and a cause for `refused` also while peers fail, and that nothing is refused within the grace.

| what showed | cause | fix |
|---|---|---|
| A launch was `refused` for windows before it began. | After an outage, later refusals stood for earlier windows. | A source says since when it has been shut out. |
| A late run was shut out for a minute by a dead stray. | The stray's windows were sealed before the run's events for them came. | Where nobody is sending, it counts when a launch asked. |
| No `missed` after an outage of over 300 s, or for windows between generations. | The news was filed under a window in the hole. Trimmed windows of other generations were taken to have listed it. | It goes to the next window with a span. Only a source's own stream counts. |
| No `missed` for a second process's first slice. | Its introductions passed for that slice. | The slice itself is looked up. |
| A replaced run stayed out behind a dead stray, as most of its workers had finished while it was away. | Only ends that the cluster had counted made its majority. | Its Join names those that have ended. |
| A finished worker was `silent` for good, if it had moved to another process and none of its events there were counted. | Its repeated end passed for a stale one, unless the record had the worker as silent, which an outage prevents. | News of a lost life makes it the last whenever the one before has nothing since. |
| A worker that ran twice was `silent` with all its events there. | The shorter life was followed, and it opened unborn. | Not if another life runs into the slice. |

By reading: news of losses lived only in the memory of whichever holder answered first. Two must now have it, and it is told again if the holders or the stream change before it is sealed. A holder dropped what
was past its bound, and now folds it. News of over 3,400 workers was too large for a holder to take at all.

Left out of the draw: a worker that finishes beside a second copy, or whose acknowledged end is given up with two holders. Both stay `silent`.

## Past the limit on openings

The tester of the library opened one worker 60,000 times a second. On a rerun four reports were `complete` without a third of its events: other lives filled every slice, so the window was sealed before the
source could tell of those that were refused. The holder now notes such a refusal itself (`AWorkerThatIsOpenedMoreOftenThanTheLimitIsListed`), and the next run had no such report.

The script still exits 1. The library falls more than the grace behind, so partial reports call the worker ended. `missed` follows, but not for the last two windows before the exit. To the cluster that run is the same as one
in which the worker had finished, and listing it there would be bug 140.

## Rests

A process that rested through more than four generations brought no ends back. The record now has the first stream of its launch, which stands for all since. And a generation after a rest began with the
introductions that covered the rest, so its first reports were empty and over 10 s old. It now begins where the life does.

## Two scripts that cannot pass

`replaced_run_never_returns.py` (141) wants a report 5 to 6 s after its close, for a job of which a finished process has exited. `relay_and_reopen_false_conflict.py` (145) wants a job's last report 1 to 2 s after
its close. In both, take a second run that is the same, except that the exited process is started again within that window and is heard 5.9 s after the close. That is within the grace, so its events must be counted: refusing them
under `complete` is bug 131. Until then the cluster cannot tell the runs apart, and reports are final, so neither may have its report sooner. Nobody is left to say that the worker is still ended.

The strongest rule is therefore the grace and no more. `test_a_jobs_last_report_waits_the_grace_and_no_longer` plays both runs, and demands a complete report within 9 s that counts the return.
`test_a_replaced_run_with_a_finished_process_has_reports_again` is 141's script with that limit. On simulated time, `AnEndedJobsLastWindowIsSealedAfterTheGrace…` allows 6.5 s.

What is left under ten seconds is 3.7 s, for any outage or election that falls into the wait. The grace clock stops then, as a returning source could not deliver either.

## Seeds and mutants

Each long run found something, and each fix restarted the count. The last finished stretch was 11,750 fresh seeds with four failures. One was the oracle's, which had not allowed for a late process that is taken to run on.
One is fixed: of two lost lives, the earlier could become the worker's last. Two are open, as expected failures:

- 7002974: a launch is `refused` in windows that count all its events, after a second copy of it has died and a peer has lost its disk. Two guesses at the cause were wrong.
- 7004567: two peers are lost for good before a job's first window, and the others are paused. After the give-ups no second window is sealed. It is not diagnosed.

A further 14,600 failed seven more:

- 8007015 is a false `complete`. A process asked to join while its job was closed, and the next generation opened and closed again without it, in a burst of launches with no `run`. Its ended workers are
  now listed there. The price is a false `refused` for a launch that got in and ended at once. Only the seed tests it.
- 8007078: a brief life is lost among power cuts, in reports that are partial, and is neither listed nor `missed`. It is not diagnosed.
- 8002103: a worker's end is given up with two holders, and the next report calls it ended, which it is. The oracle may be at fault.
- 8008787 and 8010624 lack a `missed`, 8008959 never has a complete report again, and in 8011000 a peer lacks a report. They are not diagnosed. The report of the first is partial, and the window of the second has none.

Within 700 seeds the simulation noticed seven rules that were taken out: the grace of an ended worker, the news of late segments, lives that outlast a generation, an earlier first window, the gaps between a rival's
appearances, refusals that cost no events, and since when a launch is shut out. It missed six, and the hunt for the rest was cut short. Scripted tests were seen to notice thirteen, five of those six among them.

## Costs

Messages and records have more appended fields. A source keeps its news until the seal. Closing a generation takes one more round of polls. A peer that restarts in a cluster with no job is ready up to 2 s later.

## Wrong guesses

Listing every ended worker in a window that nobody could deliver to would have mended 1006159 too, but calls finished workers silent in every outage. Listing all whom a closing job's own processes ask for
gave a false `refused` in one seed of 700: for ends that were stored and not yet acknowledged, and for one source's workers in another's windows. Now only lives that the cluster may not know count, each in its own windows.
