# 321, 624 and 943: shedding began too soon, or too late

**Found by** the simulation and a tester (a model). Each test below failed before its fix.

| bug | cause | fix | test |
|---|---|---|---|
| 321: a job shed after its sources were cut off. | A source's last delivery stays in the readings for 6 s. One slow delivery, from a source that then ended or was cut off again, passed for seconds of pressure. | Shedding begins only while slow deliveries keep coming, or peers are busy. | `CutSource.ShedsNothingAfterShortCutsAndLongerOnes` |
| 321: a stalled job shed once it had used its share of the stores. | Its refused offers were timed as deliveries. | They are not while its reports are due. | Seeds of `simulate --stalled`, with shedding allowed by hand: the stalled job shed in nine of twelve before, and in one after. |
| 624: a job that grew in steps shed late. | The lag with which it was first watched passed for an outage's backlog. | A job that grows heavy in a calm cluster gets no such allowance. | `Overload.OfAJobThatGrowsInStepsIsNoBacklogOfAnOutage`. Its story shed 11 s after the step, and over 15 s before; the assertion was written afterwards. It also expects to fail the bound of 10 s, as a report just after the step takes 14 s. |
| 943: 5% of overloaded runs had a report over 10 s after its seal. | Each step of one job's shedding excused all the lateness of the others. And a window with none sealed behind it was never only counted. | A job sheds when a sealed window has waited 7 s with no outage to blame, and such a window is only counted. | `Overload.OfTwoJobsFromTheirStartLeavesNoSealedWindowWaitingForTenSeconds` |

**Jobs did shed more than they needed to.** At 1.5 times the capacity, 67% could be analysed, and 47 to 52% was. One report of 0.9 s sent a job from five slices back to three, and so did a short queue that was about to drain. A queue of under 2 s now counts only if it grows, and costs a third of the slices. The two tests now analyse 53 and 56%. Giving up only a third, without the rest, gave 46 to 54%.

**The simulation.** Runs in which only sources fail are now checked for needless shedding. `Overload::end` had been made gentler twice, and is again what it was in 2a8abeb7.

**Cost.** In an overload, a job's last windows may be only counted. Links so slow that a third of the sources deliver less than once in 2 s do not start shedding.

**Left.**

- With several peers failing at once, 3 of 335 runs shed with no overload (seeds 114, 117 and 164). Those runs cut links too, and are still left out of the check.
- 3 of the 36 late seeds were still late, such as `--fleet --overload 941000130`. There only one peer is busy with the job, which is no pressure.
- A job's weight is known only at a seal, which is 6 s of the 11.
- Of 200 fresh overloaded seeds after the fixes, two failed, both of `--fleet --overload`. In 951000040 a report came 20 s after its seal. A later trace showed that its questions waited for one peer, and that no job shed, probably for the same reason as above. Counting one busy peer as pressure was not tried, as one slow peer could then make jobs shed. In 951000014 one source's calls still timed out 40 s after the overload. Probably the simulated link was still carrying one large request at its old speed, which is why `Overload::end` had been changed.
