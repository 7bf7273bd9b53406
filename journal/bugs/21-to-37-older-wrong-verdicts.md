# 21 to 26, 31, 32, 34 to 37, 67 to 69: the older list of wrong verdicts

**Found by** the authors of the judge and of its benchmarks, who listed them as limits. [The judge on real jobs](../unlanded/judge-on-real-jobs.md) has the trials behind the first four fixes.

| bug | cause | fix | test |
|---|---|---|---|
| 21, phases | The rate of messages stood for progress, and each phase was a new stage. | A phase begins when the old operators cease. For 32 windows there is then no symptom, unless records are counted. A rate that halves gives `unknown`. | `Phases.*`, the element `phases` |
| 23, a dead link's receiver called absent | Its wait was not followed. | The audit learns what each worker usually takes next. | `Stall.AMember*` |
| 24, lost messages while outputs go on | A lost message needed a halted job. | A receiver that is cut off from its senders is enough. | `Stall.*WhileTheOthersFlow` |
| 25, a fault that creeps | The usual followed it. | A stage keeps the cost of its youth. | `Onset.AStageThatGetsDearer*` |

The first fix of 21 gave false all-clears: 42 windows of `none` at twofold harm in 45 jobs of the everyday grammar. The exceptions for records and for a halved rate came from that.

[The lost message](23-which-message-was-lost.md) and [other causes](22-34-173-causes-of-wrong-verdicts.md) have the later fixes.

## Still open

Each has an expected failure: `accuracy_open_*` in `bench/accuracy/CMakeLists.txt`, or `EXPECT_OPEN_BUG` in `tests/analysis`.

| bug | what is left | why |
|---|---|---|
| 22, 30, 67 | The goals of [accuracy](../../bench/accuracy/README.md) are missed, and the suite is not back at 99.6%. | Most misses are mild standing faults and the extent of a network fault. A lower allowance buys the first with false findings. |
| 21, 27 | Healthy `hpcc` on two ranks still had a rank accused in 44 of 175 windows, and LAMMPS in 21 of 43 outside its faults. | Measured once, before the rule on spells, at a load average of 170 to 400 with builds on the ranks' cores. Some were real waits for a core, and some are `hpcc`'s runs on one rank. No run on quiet cores was made. |
| 26 | Hedged requests hide slow hosts. | The path avoids them, as the hedge was meant to. |
| 31 | More work that nothing counts is `slow_worker`. | Without records the two look alike. No restart is advised. |
| 32 | A slow network is first named as one link, and a receiver that stops as a link. | Waiting for the other links would cost two windows of every link's fault. |
| 36 | A clock that steps can give the wrong extent to a network fault. | Not worked on. |
| 68 | Most of the eased unit tests fail in their strict form, which now stands beside each. Two are restored. | They are the trade that engine 4 made. |

35 needs hundreds of machines, and was not run again. Of the known answers that were widened (69), two are narrowed again.
