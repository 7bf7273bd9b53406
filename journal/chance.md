# Chance: when has a worker really changed?

This is about the judge of engine 3, which [a new one](judge.md) has replaced.

## The problem

A healthy job with 700 ms steps and 40% jitter drew accusations far more often than once an hour. Each earlier fix had been one
more threshold on one window's numbers: four deviations from its like, then six of the operator's usual scatter, then a longer
wait if suspicion wandered. The suite could not show the fault, since its steps vary by 5%.

So we ran twelve throw-away shapes through the suite's faults and conditions: steps of 90 ms to 2 s with 12 to 40% jitter, batches
of uneven size, garbage collection on every worker, and pipelines that are 12 and 25% busy. In 1,948 cases, 159 of 19,942 healthy windows
accused a worker. Most were `skew`, in 700 ms batches of uneven size, for which there was no test of chance at all.

The root was counting. A job with long runs is judged on sums that fade over two steps, so one lucky run was evidence in each of several
windows, and "strong in two windows running" could be a single run.

## The design

Each finished run is weighed once. For every instance we keep the log-odds that its runs cost more, or hold more records, than its
like's, as in Page's cumulative sum. The noise is learned for each operator, as the scatter of a single run, from a cautious
guess of 20%. An accusation needs odds of 7, plus the logarithm of the number of instances, since each is another chance of
a false alarm. The test only ever withholds an accusation; share, harm and standing out are still asked for.

| choice | what else we tried |
|---|---|
| Odds of 7. | At 5, false windows in the uneven shapes rose from 18 to 30 and silent ones fell from 502 to 379. At 9 they were 17 and 648. (Those false windows include the network judge's.) |
| One window adds at most 70% of what is needed. | One run may be a freak: a single long snapshot used to renew an accusation that had ended. |
| A clearly normal run leaves at most half of what is needed. | Without that, 30 windows were accused after their fault had ended, and with it 6. Doing it for any run below the midpoint left 568 silent, against about 500. |
| The change looked for is the size that has been seen. | Looking for 70% of it left 30 such windows where this left 15, and more silent ones. |
| A window with a contrast of six deviations needs no history. | It keeps a gross fault in short runs as quick to name as it was. |
| The scatter is not learned from the accused, nor while half a stage is. | With two of three instances slow, the median is theirs. The healthy one then looked like noise, and the accusation faded after seven windows. |

The same odds settle whether a worker or its whole process is slow. Every member must have some of its own, and while that is unclear
nobody new is accused. Our first version added up the members' odds, so one real straggler convicted its neighbour. A second asked twice
the odds of any group, and so never named a process whose two workers run different operators. A third halved each
member's own odds by mistake, so that an accusation could never widen; 12,000 cases did not show that, and a unit test did.

## Results

On those cases, which we also tuned on:

| | before | after |
|---|---|---|
| right, of 9,338 windows owed for a fault in work | 91.3% | 94.7% |
| wrong, or too long after the fault | 139 | 14 |
| false accusations of a worker, in 19,942 healthy windows | 159 | 0 |

What is left is mostly a mild fault under 25 to 40% jitter. Three steps cannot show it, so it is named late. A mildly slow host is
sometimes named by one of its workers or processes first.

## Replaying observations

A round of the suite takes four CPU-minutes, nearly all in simulation and decoding, and the judges only need each window's
`Observation`. We saved those once and replayed the judges alone, which did 12,000 cases in under a minute. That is what made it
affordable to check each change on every case. The files depend on the layout of the structures, so the tool was not kept.
