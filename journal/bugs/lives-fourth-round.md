# Lives, fourth round: retries, late first reports, and what stays open

## Fixed

| found by | what showed | cause | fix | test |
|---|---|---|---|---|
| The simulation (`--lives` 50000101), and then shown on real processes | A worker was abandoned, opened again and ended within one slice, as when a task fails at once and its retry succeeds. It was `silent` for the rest of the job. | Any segment with no end meant that the worker ran on. The end had been acknowledged, so nobody repeated it. | A life does not run on if the next life of its process has events in the same slice. Attendance and owners share that rule. | `Returns.ARetryThatEnds…`, and the opposite order in `ARetryThatIsAbandoned…` |
| The testers' fault campaigns | A job whose first process lags 3 s had its first report 11.5 to 12.5 s late. No fault is needed. | A holder stops the grace while sources deliver what an outage kept back, and took a generation's opening for the end of an outage. The lagging process delivered those 3 s in real time, so its lag counted twice. | The five windows before an opening do not stop the clock. A source that keeps up delivers them within the grace. A longer backlog and a real outage still stop it. The same four jobs now take 8.5 to 10.0 s, with all peers on one core. | `Lives.AFirstProcessThatLags…`, `GraceClockTest.WaitsForANewGenerationsBacklog…` |
| The simulation (`--lives` 50009183) | A worker was `silent` in a window that had all its events. | Past a bound, a holder takes a worker's lost lives together, and no segment can stand for several lives. It did so for a single life too, when other workers had filled the bound. | The note names its life until a second one joins it. | `Returns.NorDoesItListAnother…` |
| The simulation (`--lives` 52005574) | A false `complete`. A stray replaced a job in its first moment and died. The job came back, and its first report did not list the stray, which had been on record. | A finished job is forgotten seven days after its last report, so one with no report was forgotten at the next sweep, with its rivals and replaced runs. | It is also kept for as long as a new generation could reach back to it. `status` shows it as ended for those 330 s. | `Launches.AJobThatClosedBeforeItsFirstReport…` |
| The tester of the core | A false `complete`. A process of a relaunch crashed while it waited for the job, and its replacement said that the worker had not yet begun. | Those who had asked and never got in were looked for only in a closing generation, and only among ended workers. | They are looked for in every window up to a generation's opening. A process that began to ask in that very window may be the replacement (seed 56004507). Libraries whose Join names no process are as before. | `Waiting.AProcessThatDies…`, `AlsoInTheWindow…` |
| The same | A relaunch of 3.5 s with fewer workers lost all its events, though it closed with 15 s of patience. No report told of them. | It waited 6 s for the last generation's grace, and a close gave up after 3 s. Windows between generations were nobody's to tell of. | A close waits 8 s while another launch has the job. A generation's first report has the workers of skipped windows under `missed`. | `OutwaitsTheGrace…`, `Waiting.ALaunchThatExits…` |
| The same | A new `run` that began in an outage cost the old run its whole backlog. | Its Join closed the generation at once, and often came first. | It waits while the old generation has earlier windows that were planned after an outage. If nothing is sending, it takes over after 1 s. | `Waiting.ANewRunLets…`, `ButSoonTakesOver…` |
| The simulation (52008818) | A late process lost windows that had no report, and no `missed` followed. | A Join whose events were all too old was not put on record. The source also gave up windows that it had not yet asked for. | Such a Join is recorded if it has missed anything, and a source gives up only what it has asked for. | `Waiting.SoIsOneWhose…`, `GivesUpNoWindow…` |
| The tester of these fixes | Caused by the two before the last: a new run that ended 3 s after an outage lost all its events. | It now waited, up to a grace if the dead run's last window had a gap, and its close counted the outage as waiting. | The 8 s run from the first answer. A new run takes over once the old one has sent nothing for 2 s. | `CountsThatWaitFromTheEnd…`, `Waiting.AlsoIfItsLastWindow…` |
| The simulation (56012220) | With several peers paused in turn, a segment was refused within its grace, and its worker listed. | One holder's copy counted as arrived while neither other holder had answered. Those two then carried the fence. | One copy is enough only once a second holder has answered. The fence needs that one anyway. | `Arrivals.*` in `tests/assembler/` |

None changes a format. A close with much patience can take 5 s longer beside another launch. After an outage a new run gets in 1 to 3 s later, or when the old one has delivered its backlog, and an old run that is still running keeps the
windows that it delivers meanwhile. An outage of under about 2 s is not noticed. A process that crashes while its launch waits costs two graces in a row: reports were 13.5 s late on crowded cores.

A new job whose link is slower than its events no longer has extra grace for its first windows.
The lag still adds to the grace once, as the cluster cannot wait for a job before it has heard of it. After a real outage it is still counted twice.

## Open

Each has an expected failure, in `tests/peer/open_lives_test.cpp` unless said.

| what | why it stays | test |
|---|---|---|
| Seeds 9318003 and `--lives` 55006705. A life that was never counted is listed as `refused` for one window after its end. | Holders pass news on with the next window that they fence, so old news of the life came one window after the news of its end. The ledger keeps no ends of uncounted lives, and that needs a new field. Ignoring a worker's older news after any end, or after a window that listed it, would make reports `complete` beside a process that does run. | `ALifeThatWasNeverCounted…` |
| With no `run`, a worker that moves is `refused` if its two lives seem to overlap across a slice's end. Across a window's end, it loses up to two windows. | The sealer sees which slices a life has, and no times. Allowing one slice more would let a true second launch be summed in a complete report. `conflicts` has no allowance either, and that needs a new engine. It takes a move that is quicker than the clocks' error. | `AWorkerThatMoves…` |
| A resting pool's finished worker is `silent` if a new process opens the next generation, and its own process joins only after the first seal. | By then the record cannot tell a worker that has not run in this generation from one that several processes ran. Bringing the old end back could hide a crash. | `AFinishedWorkerStaysFinished…` |
| `--lives` 53006721. A second launch that a peer heard of 27 ms before a window's close was only `missed`, in the next report. | That peer's commit took 41 ms, and another sealed meanwhile. Polls would have to tell of launches that are not yet on record. | `ALaunchIsListedThough…` |
| Seed 55004845. A replaced run comes back, and a worker that had once ended in it is `silent` for one window, though all its events came. | The report cannot tell the life that goes on from another that began unheard, and listing it prevents a false `complete`. | `ALifeThatGoesOn…` |
| The tester of these fixes: of two runs that begin in one outage, the later may get in first. The earlier one's windows then get no report, and are `missed`. | The first to ask opens the generation. A rule of precedence could make each wait for the other, so none was tried. | `OfTwoRunsThatBegan…` |
| `--lives` 55015192. A life that was abandoned with none of its events counted is `refused` in one later window. | No end is ever told of it. Its process's next life shows that it is over, but not whether its last slice was lost in this window. | `NorAsRefused…` |
| The tester of these fixes: a loss that was listed is told again as `missed`, after a rest. It looked new, but builds from before these fixes show it in 17 of 20 jobs. The tester also saw it after restarts of all peers, which was not traced. | A source repeats its news to a new generation, and the ledger has by then dropped the manifests that listed it. | `ALossThatWasListed…` |
| The tester of the core: a relaunch with another number of workers, behind a job whose reports lag, is reported after 10.5 to 10.9 s if one of its workers is late. | It waits out two graces in a row. Cutting either short would refuse events that came in time. | `ARelaunchBehind…` |
| Seed 55008033. A second launch was listed, and then became 9.5 s late. The next window waited the whole grace, heard nothing, and was `complete`. | The peers see the same if that launch has stopped recording, and then a listing would be false. An excuse in the oracle was taken out again, as a second reader found it too wide. | `sim_open_rival_turns_late` |
| Seed 57014725, a false `complete` that takes three processes of one worker. The first repeats its end, the second runs it over 6 s late, and the third says that it had not yet begun. | The engine takes the old end for the second's, and the seal's `silent` then makes the worker unborn, for which an introduction may stand. It was found too late for a fix to be tested. | `AnEarlierProcessesEnd…` |
| A tester of clients: a killed worker's replacement is `silent` until it records something. | Its empty segments look like introductions, which must not stand for a life that was running. Nothing was tried. | `AReplacementThat…` |
| Seed 55020435. One read of 4 s on a slow disk made a report 3.4 s late, where the simulation allows 3 s. | A question goes to a second holder only once the first is judged slow. Nothing was tried. | `sim_open_slow_read` |
| A process that exits with a reopened worker's events undelivered leaves that worker `ended`. It showed at 2.5 times the limit on openings, where the library is behind at the exit. | The library would have to give up its backlog and tell of it before its time for closing is over, which costs events that might still get through. The peers have heard only an end. The test keeps the events back with full peers, not with overload. | `Parting.*` in `tests/client/` |

## Seeds

96,400 fresh seeds were played while these fixes were made, and 12 failed. Then 29,000 were played on the last of them, 8,100 of those before the oracle's excuses were narrowed: 57014725, 57021680 and 57030686 failed.
Each failure is on this page. `scripts/simulate-mutants` has nine more rules, but was not run; each of their tests was seen to fail before its fix.

## The oracle

Seed 9316769 was the oracle's. A second launch died while a cut held one of its segments, which arrived after its window's seal. The next window listed the worker. The peers see the same when that launch is alive and late,
and then promise 3 demands the listing (`Lives.OneThatIsHeardOfByASingleLateSegment…`). The oracle now sees what reaches the peers, and allows `refused` for that worker in the one window that takes such a segment of a second process that died with no end.

It had also shared the first mistake above, and demanded the listing of a worker whose retry had ended.

In 57021680 a simulated source never finished, because it stopped repeating an end once it began to close. The library goes on, and now so does that source.

## Wrong guesses

The late first reports were blamed on a peer's restart. For 9318003, listing the worker as `silent` seemed enough, but a later process had introduced it, so it lacked no segment there.
