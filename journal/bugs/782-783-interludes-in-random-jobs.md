# Random jobs with interludes (782, 783)

`accuracy --interludes` adds three causes of wrong answers to the grammar, as healthy and faulty jobs: a cycle that is longer than a window, a usual that is learnt from harmed time, and work that is not seen.
`--lookalikes` has unlike work. Every suite marks false all-clears and checks each report against its own figures, and now `early_accuracy` does the latter too. A developer, a model, wrote these shapes knowing the judge.

This is the first run, `--random 120 --first-seed 98000000 --interludes --tell 50`. No report contradicted itself, and none advised a needless restart.

| element | jobs | owed windows | right | wrong machine | `none` at twofold harm | healthy windows with a finding | confirmed false spells |
|---|---|---|---|---|---|---|---|
| `batches` | 41 | 1,029 | 94.2% | 0 | 21 | 453 of 2,315 | 9 |
| `blind-spell` | 41 | 739 | 82.5% | 24 | 4 | 5 of 1,081 | 0 |
| `long-checkpoints` | 38 | 697 | 98.0% | 9 | 0 | 108 of 2,211 | 12 |

- **782, fixed.** A confirmed fault went out of sight with the events, and that was taken for its passing. When it showed again it was the job's habit, and the job was `fine`. A first stop whose end is not seen is now forgotten. Test: `accuracy_782_*`, whose seed had 16 such owed windows.
- **783, [fixed later](783-343-348-all-clears-without-evidence.md).** The lulls of `batches` are `starved`, and a fault loses its evidence in each, so some windows of the next batch are all-clears.
- Most false findings of `long-checkpoints` are the job's first checkpoint, which is what is left of 510.
- Most misses of `blind-spell` were the grammar's. A simulated worker that has stopped records nothing more, so its events stayed lost and `unknown` was right. That element now has only faults that slow a job. In one of those jobs, though, the workers that took over from the unseen one were called `skew`, and that was not mended.
