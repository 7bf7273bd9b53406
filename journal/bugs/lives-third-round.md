# Lives, third round: the eight open seeds, and what more seeds and the testers found

Any change gives a seed another story, so each cause has a scripted test, and `scripts/simulate-mutants` takes its rule out. No test is pinned to a seed any more.
The tests are in `tests/peer/` (`returns_test.cpp`, `lives_test.cpp`, `seating_test.cpp`) and `tests/client/endings_test.cpp`.

## The eight seeds

| seed | cause | fix | test |
|---|---|---|---|
| 7004567 | Peers that had been paused still had two lost peers down as healthy, and seated them in a span after the last that their give-up covered. That window could never be sealed. | A peer that was given up is seated only once it has restarted, or has read that order. | `GivenUp.*` |
| 8008787, 8010624 | Holders that had the news of a loss restarted, and sealed its window. The source heard of the seal before the restart, and forgot the news. | It keeps it until it has seen a span that was planned after the seal. | `LostEnding.*` |
| 8007078 | News of an old window went to today's holders, which filed it under that window, whose fence does not ask them. | A holder files it under the first window that it holds. | `NewsIsPassedOnByPeersThatDoNotHoldItsWindow` |
| 7002974 | After an outage, a later window's refusals stand for earlier ones. They were listed even where the window had all of that life's segments. | They go through the fence, which looks each segment up. | `…ForAWindowThatHasAllItsEvents` |
| 8011000 | The simulation's: two jobs outgrew its 4 MiB for reports in 800 s, so the oldest were evicted. | Long runs have more room. | |
| 8008959 | The simulation's: a life that was abandoned in its first slice sent nothing, so its source asked to join for ever. The library sends that slice. | So does the simulated source. | |
| 8002103 | The oracle's: an end was sealed, and its segment then given up with two holders. The next report rightly called the worker ended. | The oracle reads ends from the manifest as it was sealed. | |

## Found by further seeds

| what showed | cause | fix | test |
|---|---|---|---|
| A false `complete`: a second launch's events were refused, and all holders restarted before the seal. | Only the holders remembered those refusals. | The source tells of them if the holders change. | `OfASecondLaunchIsToldOnly…` |
| A false `complete`: a second process of a worker overflowed its buffer, and no `missed` followed. | Sources kept quiet about dropped segments of a life that the cluster knew. Beside another process, their lack does not show. | All that are dropped whole are told. | `TellsOfWhatItDroppedWhole…` |
| No `missed` for such a process, a minute later. | A worker that was silent by then was taken to have been listed all along. | That guess is deleted. | `ASecondProcessIsMissedLongAfter…` |
| No `missed` for a late launch, when the next generation began some windows later. | The gap passed for trimmed manifests that had told of it. | Only a sealed window counts. | `ALateStrayIsMissedInTheNextGeneration…` |
| A short run that had waited to get in was `refused`. It was most of the failures, and 55 reports in 116 real runs for the tester of clients beside older versions. | It was the price of the last round's last fix: nobody knew which of those who had asked got in. | A Join names its process, and the seal looks for its segments. None in 122 real runs. | `BriefRun.*` |
| The same after a generation reopened, and for a second launch's rest. | Asking while it closed counted as a refusal. Since when a worker was shut out outlived its life. | As above. That is kept for each life. | `AWorkerThatReturnsJustAs…`, `OfASecondLaunchDoesNotCount…` |
| A worker that came back to a young, closed generation waited 3 s to be told so. | Holders took the stream for one that they had yet to read of. | They look at the job's record. | `AGenerationThatClosedYoung…` |
| A worker was `silent` between its end and its return. | Its return was noted only if it had ended before the window. | It is looked for in each slice. | `NorIfTheyBeginInTheWindowOfItsEnd` |

## Found by testers

The first, third and fourth are from the tester of clients beside older versions, and their scripts now pass. The last is from the tester of the core, who saw it once; only the scripted test was run.

| what showed | cause | fix | test |
|---|---|---|---|
| A worker that another process opened and ended with no event was `silent` for good. A fix had caused it. | Its end passed for an earlier life's repeated one. | The record notes lives with no events that come after the last that had some. | `EmptyLife.*` |
| The next tester: it still was if that life ended in the slice after the last one's end. | The last one's events erased the note, if they came later in the same slice. | They are looked at first. | `EmptyLife.EndsAWorkerInTheSliceAfter…` |
| A successor that overlapped by 0.3 s lost 8 windows. It now loses 2. | Its first slices had got in, so the window waited for the rest while refusing them. | A life that is shut out is not awaited. | `…IsNotAwaitedForTheSlicesThatGotIn` |
| A pool's finished worker turned `silent` after a rest. | A new process opened the next generation, which so forgot the others, and took one's return for a relaunch. | It inherits them whoever opens it. | `NorIfANewProcessWasTheFirstToJoin…` |
| A report took 12.7 s: one peer was paused, and then another lost. | The paused peer's grace began when it woke, and now decided. | A poll says how much two holders have used. | `PausedThenLost.*` |

## Left as they are

- From seed 9314109: when a replaced run came back, an end that it brought back hid the other run's unended life of that worker in the adjoining window, which could be a false `complete`.
  `call_roll` now lists a life that is `left_over` before it applies `ended`. `AnUnendedLifeIsListedIntoAGenerationThatBringsBackItsWorkersEnd` was its expected failure, and passes. No tester has seen this fix.
- `replaced_run_never_returns`, `relay_and_reopen_false_conflict` and `cut_off_peer_pages_lag` each pass with 6 s added to one sleep and nothing else changed. [No product can pass them as written](lives-second-round.md#two-scripts-that-cannot-pass) and keep the grace.
- "A relaunch just after an outage made ten reports `silent`" did not repeat in 120 simulated relaunches, 0 to 7 s after pauses and restarts of all peers. It was not tried on real processes.
- The 9.7 s with an emptied peer was not measured again. The grace stops while the ledger elects a leader, as no source could deliver then.
- Past the limit on openings, the library falls more than the grace behind. That is still the process that nobody has heard of.
- If a new process opens a resting pool's next generation, and the one in which a worker finished joins only after its first seal, that worker is `silent`. To the cluster it is a relaunch that lacks a process.
- Bugs 50, 52 and 57 need speed or shedding, and nothing was tried.

## Seeds and mutants

19,996 of the 20,000 seeds from 9300001 passed, two small commits before the round's last. 9300687 was the oracle's, and 9314109 is above. 9316769 and 9318003 list a worker as `refused` for no cause, and are not diagnosed.

To hunt 33 mutants at once, a scratch build noted which rules made a difference in a seed, and played it again without each of those. 4,200 seeds of `--lives` noticed 24, among them 21 of the 25 that the last round had named.
They missed the slice in which a life begins, the ends that a relaunch owes, a lost birth, a first rival's overtaking a seal, and five others, whose bugs earlier seeds had found. A scripted test fails without each of the nine, so none was deleted.
That hunt was before this round's later fixes, whose rules have only scripted tests.

## The oracle

`may_go_on` counts only a Join that was answered with the stream. New checks: a stranger is counted or listed in the window that takes its news; a first rival is listed once it is on record; rests in punctual processes cost
no more than 3 s; partial introductions excuse a listing only if a peer has restarted.

It excuses four more things. One is 8002103. An acknowledged introduction that was given up is a cause for a listing. A source that has opened a worker and cut nothing yet claims the windows up to the present, as its Join does. And windows that are added to a generation behind a fence that
was already under way may refuse events, if they list the worker; had the seal won, they would have had no report.

## Costs

Appended fields in Join, Poll and the records of jobs and rivals. A source keeps news 3 to 6 s longer, so `missed` may be said twice if the holders change then. It may also be said for a loss of over ten seconds ago that was listed.

## Wrong guesses

8011000 looked like a lost report, and 8008959 like a launch that is shut out for good. Most failures were of a kind that none of the eight showed. The first check of strangers demanded their listing for ever,
though one that falls silent for longer than the grace cannot be told from one that has died.
