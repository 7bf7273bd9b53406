# 133, 135, 136, 140, 141: a new generation forgot who was alive and who had ended

**Found by** the testers of histories and of the clients.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 133, 136 | A process that was lost in an outage, or an old run's last second, was in no list of a `complete` report. | Each generation began with every worker unborn, so the successor's introductions passed for it. | A life that has not ended is carried into the next generation's adjoining window. |
| 135 | A report came before its window had closed, and the relaunch's second was refused. | Only a generation that closed for an heir waited for the window's close. | Every closing generation does. |
| 140 | After a cut of a minute or a stray run, a finished worker was `silent` for ever. | Ends were kept twice, in the ledger and in the report, and a generation erased both. | The ledger keeps the ends of its last four streams, and a source that names its closed stream brings them back. Each manifest copies them to the report. |
| 141 | A replaced run with half of its workers finished never came back. | It needed a majority of all its workers. | It needs a majority of those that had not ended. |

An equal `run` is not enough to inherit ends: a relaunch that lacks a process would read `complete`.

**Tests.** In `tests/peer/lives_test.cpp`: `AnUnendedLifeIsListedIntoTheNextGeneration`, `AClosingGenerationWaitsForItsWindowToClose`, `AFinishedWorkerStaysFinishedWhenItsRunComesBack`, `ARelaunchDoesNotInheritEnds` and
`AReplacedRunComesBackThoughHalfOfItHasFinished`. The simulation had copied the product's mistake by resetting lives with each generation; it now follows the processes that sources ran.

**Cost.** The first report after a crash and a relaunch is partial. Job records, manifests and exports have more fields, which older peers drop, so the rules hold once all peers are upgraded.
