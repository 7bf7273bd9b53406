# The judge beside 2a8abeb7, and a mild worker that outran a slow link (784)

A developer, a model, ran 2a8abeb7 and the judge with the fixes of 501 to 520 on the same fresh seeds, from 97,000,000.
Those were 1,600 random jobs in all of the release's grammars, with `--elastic` and `--shed 7` too, a new round of the hand-written and held-out suites, a healthy hour, and 200 jobs of `early_accuracy`.
That found [780](780-the-judge-fails-beside-a-slow-collective.md) and 784. These are the figures after both fixes, except where a row says otherwise.

| figure | 2a8abeb7 | now |
|---|---|---|
| 500 jobs of `--mixed --tell 50`: a right lead in 10 s | 97.8% | 97.8% |
| Confirmed in 10 s | 93.7% | 93.7% |
| Confirmed windows with the wrong machine | 0 of 6,081 | 0 of 6,079 |
| Spells that advise a needless restart | 4 | 0 |
| `restart_helps` is right | 99.9% | 99.0% |
| 150 jobs of `--tasks --elastic --tell 50`: confirmed windows with the wrong machine | 0 of 1,261 | 1 of 1,262 |
| Wrong early answers in 1,000, before both fixes | 3.65 | 3.58 |
| Recordings that miss the bar, of 96 | 25 | 5 |
| Their healthy windows that are `unknown`, of 1,684 | 14 | 15 |

**Still worse.** Useful advice to restart comes later among noisy machines, which is the price of 331's fix. Seeds 97100013 (`--tasks --elastic`) and 97400014 (`--mixed --elastic`) each confirm for one window a wrong lead that the release had too.
Seed 93000061 of `--tasks --elastic --tell 50` keeps its finding two windows too long, once with advice to restart. That was not traced, and is `accuracy_open_340_*`.
Seed 93000102 differs in that a fault from the start is `slower`, and not `standing` and `fine`. That job's latency does grow without end, so it was left.

## 784

**How it showed.** Beside a link that took 3.6 s, a worker that was 1.2 times as slow became the verdict for nine windows, and was confirmed in seven.

**Cause.** Since 518's fix, a suspect that draws the steps out is tested at the pace of the usual steps. That was granted to any suspect, though here the link had drawn them out.

**Fix.** While another culprit is named, only a grossly slow suspect gets the quicker test. **Test:** `accuracy_784_*`, which was first an expected failure. No cost showed in the 500 mixed jobs.

**What failed.** Ranking the link first did nothing, as its excess swings from window to window. Asking every suspect to be grossly slow delayed pauses, in `VirtualJob.PausesThatDrawTheStepsOut*`.

## The five recordings

None was mended. `dask-long-task-has-seceded` was recorded by the earlier adapter, and holds no sign of the task. `spark-succeeds-after-a-retried-task` has two leads on a slot that did wait for a core, and `flink-sql-flat-out` one lead.
`lammps-slow-core` has eight leads on a stage, and `flink-sql-flat-noisy` is `unexplained` for three owed windows. None of them wrongly confirms a machine, advises a needless restart or gives a false all-clear.
