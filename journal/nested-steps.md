# Steps of seconds with nested collectives

**Problem.** The first runs of the [training shape](framed-job.md#the-training-shape), with 64 ranks and steps of 2 s, gave three wrong answers.

- A rank with twice the tokens made steps 1.8 times as long, and 21 of the next 23 reports were all-clears.
- A straggler was called `skew` in one window, as it had "31x the records" of the others. They had finished their step, and were waiting for it.
- The healthy job's throughput read 0.5 to 0.6 of its usual, and later 5.6.

The judge took a job's step from its workers' longest runs and waits, which are milliseconds here. So it held every window to be typical. But hosts that are not slow
go at full speed for a part of the step and then stand, and outputs every 2 s were counted over one second.

| option | uneven rank | straggler | hang | healthy throughput |
|---|---|---|---|---|
| before | never | 3 s, `skew` now and then | 1 s | 0.5 to 0.6 |
| A: count no outputs that the horizon may miss | never | 3 s, and `skew` in three windows | 1 s | 0.99 to 1.02 |
| B: with nested groups, the step is the time between outputs | 11 s | 5 s, and always right | 3 s | 0.86 to 1.0 |

Times are from the beginning of the first slow step. Both are kept: B for nested collectives, and A for jobs with one group and rare outputs. Neither changes any verdict
of 300 random jobs. On the recorded traces B changes nothing, and A makes one more window right.

B applies only where every worker is in two groups or more, and outputs come at least every 15 s. With one group a slow member slows all at once, so each window is typical and
the quicker answer is right.

**Still open.** The uneven rank takes three slow steps, where the goal is two and 2 s. While a fault lasts, the published throughput swings between 0.35 and 0.93 with the phase
of the step, since the horizon stays three healthy steps long.
