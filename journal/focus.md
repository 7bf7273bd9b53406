# The focus

## The problem

At 16,384 workers, a report took 220 to 320 ms to judge and write, and had 2.5 MB. Both grow with the job, on one peer, and no window can overlap the next. [What the judge may read](judge-input.md) settled the input. The study's prototype summed rates, events and missing workers over the focus alone, so it could not ship.

## The design

`src/analysis/focus/README.md` describes it. These were the choices.

| choice | the alternative | why |
|---|---|---|
| Build the whole job's `Case` first, and narrow it. | Narrow the observation, and teach each sum about the rest. | The judge has over a hundred loops over rows, and others were changing it. This way about ten read `Case::job()`, and totals are exact by construction. The price is that the first `Case` is still linear. |
| A roll of all workers in the state, in runs. | No state outside the focus. | `missing` depends on each worker's life, incarnations and messages in flight. Without those it would be a guess. |
| Habits are borrowed from a worker of the same role. | Keep them for all; or read roles from one window. | They are most of the state. One window cannot tell a source from an idle worker. |
| The sample is drawn by number. | By host. | A silent worker has no host in its window, and the sample must not move then. |
| Guests stay until their room is needed. | Fill up with more of the sample. | A worker that stands out every few seconds keeps its past. |
| Ask the slice before for a silent worker's names. | Keep all names in the state. | Names do not come in runs. About one frozen process in ten stops before its first slice of a window, and would have had no host. |
| `holdup workers` analyses the window on the client. | A route on the peers. | It needs no memory of theirs, and the bundle's route was there. The page cannot use it. |

Widening an elastic job's rows did not renumber TCP's figures or planned work. Both now share the focus's code, which does.

## Results

These are for `engine_bench --workers 16384 --rate 100 --shape sharded`, with and without `--all-rows`, in three alternate runs of five windows on a busy machine. Both have the survey's last entries, so this is the focus's own gain.

| | all rows | the focus |
|---|---|---|
| Milliseconds to judge and write a report | 167 to 284 | 79 to 110 |
| A report, before it is compressed | 2,571 kB | 175 to 178 kB |

That is about twice as quick, where the prototype was 14 times, because it left out the passes that keep the counts exact.

`sampling_bench --focus` judges virtual jobs of 2,048 to 4,096 workers both ways. The faults are model-labelled.

| seeds | faults found, all rows | the focus | right windows | wrong windows | windows with the right first suspect |
|---|---|---|---|---|---|
| 90 from 63000, at first | 66 | 64 | 507 and 493 | 0 and 0 | 712 and 704 |
| 60 from 64000, fresh after the fix | 49 | 49 | 367 and 372 | 0 and 0 | 506 and 500 |

The two that were lost were hot keys in training. A borrower got only the groups that most of the job shares, so its collectives no longer looked nested, and the job's step was taken for a layer. The other groups now stay without their numbers, and both faults are found. I had first put a smaller gap in the suspects down to guests having no past, which was wrong.

Silent workers, deadlocks, absent members, slow processes and hosts, and elastic jobs are in `tests/analysis/focus_test.cpp`, each beside all rows, with a focus of 256 among 800. They have no statistics.

## Open

- What is left of the report's time is linear: the roll 19%, habits 12%, the outliers 10%, totals 6%, and copying the past 6%. The judge itself is now a few percent. Ranges that add up would take all of those.
- A large job's stage that loses workers is not named for that.
- The page cannot look up a worker outside the focus, and `holdup status` names no host for one that a report waits for.
- The faults' checker and the simulation's oracle read rows, so they cannot check a job of over 1,024 workers.
- A worker's overtime, which the judge gained at the same time, is kept only in the focus. The focus takes the six busiest workers and keeps its guests, but has no rule for overtime, and the two were not tested together.
- In a large job, every window with a silent worker surveys one slice more, though only the first needs it.
