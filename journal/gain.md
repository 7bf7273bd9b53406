# Counting the gain

## The problem

`gain` should be given for four in five faults that cut throughput, and be within 5% at the median and 15% at the 90th percentile. On 24 recorded drills, with 61 such faults, it was off by 17% and 44%.

It was a mean of `health.throughput`. That figure is lenient on purpose: a good window counts at once as a recovery, and fewer steps may be larger steps. So Spark and PyTorch jobs got gains that were about a quarter too low. A cap by the culprit's own slowness turned one true 9.2 into 2.1. A stream whose input had risen was held to its usual, and not to what arrived.

## What was tried

| estimate | given | median error | 90th percentile |
|---|---|---|---|
| The mean of `health.throughput` | 51 of 61 | 16.6% | 44% |
| In a script: `measures.throughput` before the fault over its value since | | 11.6% | 100% |
| Work due over work done, from output to output | 51 | 9.2% | 37% |
| The same, with the usual fixed as the incident begins, and a fresh count after a calm | 51 | 8.8% | 43% |
| That, after the day's other changes to the judge | 52 | 7.9% | 43% |
| For comparison, in a script: the job's own counters, over the last 10 s against the 20 s before the fault | | 6.6% | 40% |

The fourth row is what shipped. Its two changes were made together, and were chosen on these same recordings, so new drills may do worse. They mended a fault that came soon after another, and made two others worse, for a reason that I did not find.

**The goal is missed.** The last row suggests that it is out of reach on faults of 20 s: the truth is a mean over ten seconds in which the job's pace may swing tenfold, and a report can know only the seconds before it. What remains beyond that is the baseline. The drills use the calm just before the fault, evaluations included, and the judge uses its median. One skewed training job still gets 1.25 for a true 1.96. I guessed that its usual was learnt during the fault, but fixing the usual changed nothing.

On the simulated suite the error went from 4% and 53% to 3% and 50%, with the same count of right verdicts.

Most of the nine faults with no gain have no right verdict, or stop the job.

The two new tests under `Gain` were not run against the old estimate.
