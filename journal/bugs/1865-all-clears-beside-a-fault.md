# 1865: all-clears beside three times the usual latency, and between a fault's stalls

**Found by** a model that ran the main job on 400 machines, and by a tester (a model) with a written trace. The two have different causes.

## Beside a high latency

**How it showed.** A hot key raised the latency to 2.1 and then 2.9 times the usual, and both reports said `fine` and `none`.

**Cause.** Without a finding, health was `fine` until the test of harm had passed, which takes two windows or more. Only throughput had a rule for a single window.

**Fix.** Told latency of twice the usual, beyond the range of the past, makes the verdict `unknown`. Most such windows now [name the culprit](../the-first-window.md) anyway.
A first try asked for a latency that was twofold even after the allowance for noise. That is threefold, and left 5 all-clears at 2.0 to 2.7 times in five real runs.

| all-clears beside twice the usual latency | before | after |
|---|---|---|
| three runs of the real job on one machine, with 42 faults | 25 | 0 |
| four runs on 48 machines, with 16 faults | 8 | 0 |

**Cost.** Among noisy machines, latency does double now and then. On `bench/noisy`, `unknown` went from 3 to 18 of 984 calm windows. It does not page. One window of that rig is still an all-clear at 2.25 times, since a tenth of its past was as bad.

**Test.** `FirstWindow.ThereIsNoAllClearBesideThreeTimesTheUsualLatency`.

## Between stalls

**How it showed.** Rank 0 stalled for 5 s after every 5 s of work. Two to five reports in each gap were all-clears, though the job had half its throughput.

**Cause.** The incident was remembered across the gaps, but health looked only at the latest rates, which are as good as ever between two stalls.

**Fix.** An incident counts its relapses. Once a confirmed fault has come back twice, the verdict is `unknown` until it has stayed away 1.5 times as long as it last did. The text says so.
Measuring throughput over the fault's period was proposed, and not tried. The throughput in those reports is still that of the last few steps.

**Cost.** After such a fault has really ended, the all-clear waits that long, which is 90 s at most. The first two gaps still have all-clears, as nothing shows yet that the fault recurs.

**Test.** `test_there_is_no_all_clear_between_the_stalls_of_one_fault`, which was an expected failure.
