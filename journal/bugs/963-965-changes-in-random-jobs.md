# Random jobs whose work changes (963, 964, 965, and the rest of 515 and 364)

`accuracy --changes` adds four causes of wrong answers to the grammar, as healthy and faulty jobs. A developer, a model, wrote these shapes just after fixing their causes.
The run is `--random 160 --first-seed 99100000 --changes --tell 50`. No report contradicted itself, and no owed window named a wrong machine.

| element | jobs | owed windows | right | `none` at twofold harm | healthy windows with a finding, at first | and after the fixes |
|---|---|---|---|---|---|---|
| `larger-batches` | 41 | 801 | 99.6% | 1 | 677 of 1,881 | 1 |
| `queries` | 36 | 719 | 92.8% | 0 | 2 of 1,607 | 2 |
| `shed-spell` | 43 | 638 | 95.1% | 19 | 0 of 993 | 0 |
| `two-chores` | 40 | 409 | 90.5% | 3 | 167 of 2,764 | 167 |

- **515, fixed again.** A stage that merges a few records in each step, or background work, kept a step from counting for more. Such stages are now left out (`accuracy_515_*`).
  Some of the 677 were the grammar's own mistake: its outputs told one result for a batch of any size.
- **963, open.** All 19 windows of `shed-spell` are one job, in which a worker of a stream pauses where few paths from the outputs meet it. The job tells no latency, so it shows no harm. A plain job has such a miss too (`accuracy_open_963_*`). No fix was tried.
- **964, fixed in part.** In a job with no outputs each chore begins a new phase, so the job never has a usual, and a hang got six all-clears. A gross suspect now makes such a job `unknown`.
  The hang is still confirmed late (`accuracy_open_964_*`). Keeping known chores from beginning a phase did not help, as in that job none had become known.
- **965, open.** When slow machines draw a chore out, its stage is named in their place (`accuracy_open_965_*`). No fix was tried.

**364.** `Recovery.WorkThatWasMissedLongAgoDoesNotHideAHotKey` passes now. A worker's debt faded slowly whenever it was flat out, which a worker in lock step always is. It now does so only if the worker used to have time to spare.

**Contradictions.** Every scripted report of the analysis's tests is now checked, where only the parsed ones were. That found 966: an elastic job that had lost half of its workers got an all-clear while they were listed as missing.
It is now `unknown` meanwhile, and `Elastic.ATraceListsALostWorkerForAMinute` failed before that. `accuracy --proofread` checks any job's reports, and found nothing in the recorded traces.
The tests of imports and of peers, and those that run real programs, are still not checked in that way.
