# Lives, fourth round: retries, late first reports, and what stays open

## Fixed

| found by | what showed | cause | fix | test |
|---|---|---|---|---|
| The simulation (`--lives` 50000101), and then shown on real processes | A worker was abandoned, opened again and ended within one slice, as when a task fails at once and its retry succeeds. It was `silent` for the rest of the job. | Any segment with no end meant that the worker ran on. The end had been acknowledged, so nobody repeated it. | A life does not run on if the next life of its process has events in the same slice. Attendance and owners share that rule. | `Returns.ARetryThatEnds…`, and the opposite order in `ARetryThatIsAbandoned…` |
| The testers' fault campaigns | A job whose first process lags 3 s had its first report 11.5 to 12.5 s late. No fault is needed. | A holder stops the grace while sources deliver what an outage kept back, and took a generation's opening for the end of an outage. The lagging process delivered those 3 s in real time, so its lag counted twice. | The five windows before an opening do not stop the clock. A source that keeps up delivers them within the grace. A longer backlog and a real outage still stop it. The same four jobs now take 8.5 to 10.0 s, with all peers on one core. | `Lives.AFirstProcessThatLags…`, `GraceClockTest.WaitsForANewGenerationsBacklog…` |
| The simulation (`--lives` 50009183) | A worker was `silent` in a window that had all its events. | Past a bound, a holder takes a worker's lost lives together, and no segment can stand for several lives. It did so for a single life too, when other workers had filled the bound. | The note names its life until a second one joins it. | `Returns.NorDoesItListAnother…` |
| The simulation (`--lives` 52005574) | A false `complete`. A stray replaced a job in its first moment and died. The job came back, and its first report did not list the stray, which had been on record. | A finished job is forgotten seven days after its last report, so one with no report was forgotten at the next sweep, with its rivals and replaced runs. | It is also kept for as long as a new generation could reach back to it. `status` shows it as ended for those 330 s. | `Launches.AJobThatClosedBeforeItsFirstReport…` |

None changes a format. The second costs a new job whose link is slower than its events: its first windows no longer have extra grace.
The lag still adds to the grace once, as the cluster cannot wait for a job before it has heard of it. After a real outage it is still counted twice.

## Open

Each has an expected failure, in `tests/peer/open_lives_test.cpp` unless said.

| what | why it stays | test |
|---|---|---|
| Seed 9318003. A life that was never counted is listed as `refused` for one window after its end. | Holders pass news on with the next window that they fence, so old news of the life came one window after the news of its end. The ledger keeps no ends of uncounted lives, and that needs a new field. Ignoring a worker's older news after any end, or after a window that listed it, would make reports `complete` beside a process that does run. | `ALifeThatWasNeverCounted…` |
| With no `run`, a worker that moves is `refused` if its two lives seem to overlap across a slice's end. Across a window's end, it loses up to two windows. | The sealer sees which slices a life has, and no times. Allowing one slice more would let a true second launch be summed in a complete report. `conflicts` has no allowance either, and that needs a new engine. It takes a move that is quicker than the clocks' error. | `AWorkerThatMoves…` |
| A resting pool's finished worker is `silent` if a new process opens the next generation, and its own process joins only after the first seal. | By then the record cannot tell a worker that has not run in this generation from one that several processes ran. Bringing the old end back could hide a crash. | `AFinishedWorkerStaysFinished…` |
| A process that exits with a reopened worker's events undelivered leaves that worker `ended`. It showed at 2.5 times the limit on openings, where the library is behind at the exit. | The library would have to give up its backlog and tell of it before its time for closing is over, which costs events that might still get through. The peers have heard only an end. The test keeps the events back with full peers, not with overload. | `Parting.*` in `tests/client/` |

## The oracle

Seed 9316769 was the oracle's. A second launch died while a cut held one of its segments, which arrived after its window's seal. The next window listed the worker. The peers see the same when that launch is alive and late,
and then promise 3 demands the listing (`Lives.OneThatIsHeardOfByASingleLateSegment…`). The oracle now sees what reaches the peers, and allows `refused` in the one window that takes such a segment of a process that died with no end.

It had also shared the first mistake above, and demanded the listing of a worker whose retry had ended.

## Wrong guesses

The late first reports were blamed on a peer's restart. For 9318003, listing the worker as `silent` seemed enough, but a later process had introduced it, so it lacked no segment there.
