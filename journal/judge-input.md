# What the judge may read

## The problem

The judge takes 510 ms for a stream of 16,384 workers, and 5.6 s for 131,072, because it reads every worker's row. A prototype gave it rows for only a *focus* of 512 or 1,024 workers, and it then took 36 ms. In 173 virtual jobs it found 128 faults, against 125 with all rows.
That prototype summed rates over the focus alone, which is wrong as soon as the focus is not a fair sample, and a focus is chosen not to be one. These figures are from the study of large jobs at 91d9e291, and were not measured again.

So the input had to be settled before the judge's measurements were rewritten, or they would have been rewritten twice.

## What is settled

The judge of a large job will get three things.

| input | holds | how ranges of workers combine |
|---|---|---|
| Totals | Every figure of the whole job: demand, throughput, backlog, latency, counts of workers. They are by operator where that matters. Figures of a process or a host are of the same kind. | sums, minima and maxima |
| Quantiles | What a worker is compared with: its stage's typical cost, size and load. The time between collectives is one too. | estimated from a steady sample of hosts |
| Rows | The focus: that sample, the outliers by each measure, the workers on the path, and the last report's suspects. | chosen, and not combined |

Three rules follow for new code.

1. A figure of the whole job comes from the totals, which are made in one place outside the rules. No rule loops over the rows to add one up.
2. A comparison of a worker with its like uses quantiles, and never a mean over rows or a count of them.
3. No past is kept for a worker outside the focus. All state stays in the report, so replay and failover do not change.

## Where the code stands

`analysis/judge/measures/totals.*` is that one place, and `Case::totals` holds the result. [The focus](focus.md) has since been built. The totals are made from all rows, and the figures below read either `Case::job()` or the focus, whose sample is steady.
Where a rule needs one particular worker, such as the source with the largest backlog, the totals name it as the place of a maximum. That worker must then be in the focus.

A stream's flow, the cycle, the backlog's growth and the records of a job in lock step read only totals. These older figures of the whole job still loop over rows, and must move before a focus can ship:

| figure | where | what it needs |
|---|---|---|
| Outputs, messages and busy time in each slice | `count_slices` in `measures/throughput.cpp` | sums by slice, and the usual part of the workers that are missing |
| Told latency and results | `Observation::results` | nothing; they already add up |
| Whether a crew has halted | `keep_vigil` in `symptom.cpp` | minima by crew, and a weighted quantile of waits |
| The input of sources that tell no backlog, and lulls | `follow_supply` in `lag.cpp`, `lull.cpp`, `intake_of_sources`, `quiet_sources.cpp` | sums over sources that also receive |
| Records that reach the sinks | `count_deliveries` in `verdict.cpp`, `work_lacking` in `harm.cpp` | sums over the workers that mark outputs |
| Event time | `event_times` in `lag.cpp` | the two least |
| The shares of operators in a phase | `phases.cpp` | busy time by operator, and a count of workers by main operator |
| Missing workers | `Case::missing_against_rest`, `is_blind` | counts |

## What is not settled

Some totals depend on what is usual for each worker: its role as a reader or a driver, its rhythm, and its usual busy time. Ranges keep no past, so they cannot know those.
Roles can be read from one window (a reader takes no message in it), at the price of some flicker. The counts `busier` and `overrun` would have to be of the sample and the outliers. Neither was tried.
