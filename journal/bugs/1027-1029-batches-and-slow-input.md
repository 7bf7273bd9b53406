# Accumulated gradients, input that slides, and long trickles (1027 to 1029)

**Found** by a tester, a model, with [generated traces](1020-1029-what-the-all-clear-fixes-broke.md). Each test here failed before its fix.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 1027 | Batches that grew by more runs in a step paged. | Throughput counted steps, and allowed only for larger runs. | In lock step, fewer steps are no harm while every stage gets through its usual records, and those stages have most of the path. | `Batches.ThoseThatGrowByMoreRuns*` |
| 1028 | A fetch that slowed little by little was `fine` at half its rate. | The usual input followed any slow fall within seconds. | A second level follows a fall only over ten minutes. A third below it is `unknown`. Input that comes back is held only to that trough. | `NoBacklog.AFetchThatSlowsLittleByLittle*` |
| 1029 | Ten seconds of input and 45 s of a trickle paged. | The first lull was taken to end once its trickle had lengthened the steps, after 3 s. Every later lull then seemed far too long. | The first lull lasts until input returns, against what was usual when it began. | `Lulls.TheFirstLastsUntilTheInputReturns` |

The tester's three seeds of 1029 now count 45, 1 and 46 s of harm, in the first lull, where the second had 164 s.

**Cost.** A job whose only counted stage repeats its runs cannot be told from one that accumulates gradients, and is no longer a harm. Healthy input that ebbs by a third within minutes is `unknown` until it returns, if it has no backlog or timestamps. That befell one of 1,320 random jobs.

**What the fix of 1027 broke.** A tester, a model, who had not written it, ran two more forms on a real cluster. The tester's script passes now, and both tests failed before.

- A join that came to run four times in a step got all-clears, since the stage that read the input had too few records to be counted. Every counted stage must now keep its rate (`Batches.OneStageThatRepeats*`). So accumulation still pages if a step's update counts records too.
- Beside a straggler, accumulation was not allowed for at all, and the stage took the verdict. A slower job has now lost only what its records have (`Batches.AStragglerStaysNamed*`).

The tester also saw `unexplained` where all records go to one rank, and the rest have no runs. My script of that got all-clears instead, as the one rank's runs passed for larger batches.
Neither allowance now applies while a fifth of a stage's workers have no work. The verdict is then `unexplained`, and should be `skew`. `WrongKind.ARankThatGetsAllTheRecords*` tests the first and expects the second to fail. No fix of that was tried.

**Left.** Steps that become over eight times as rare still page, since ranks that loop without ever meeting must. `OpenBug.BatchesThatGrow*` expects that to fail, and the update that counts records. A slide that takes hours still gets all-clears.
So does one that halves the rate in half an hour, which is the expected failure `NoBacklog.NorIsOneThatSlowsOverFarLonger`.

**Wrong guesses.** The level at first lagged the usual in a job's first seconds, which made two young jobs `unknown`. Without the condition on the path, a loader that reads ahead could have excused slower steps (`Batches.RecordsThatAreReadAhead*`).
