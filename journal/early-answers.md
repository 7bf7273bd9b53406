# Early answers

**Problem.** A report waits 6 s for anyone whose events could still come. So a fault that began as a process finished, froze or lagged was named after 7 to 8 s, against a goal of 3.
[Sealing sooner](early-sealing.md) risks a report's events. We leave the reports alone, and answer meanwhile from what has arrived. [The manual](../src/early/README.md) has the rules.

## Late or silent

The judge takes a worker without events for a stopped one. In the design's prototype it then named a wrong machine in 8 to 13% of early windows, and in 0.2 to 0.3% with two rules: a late worker is silent only if
witnesses miss it, and partial input may accuse only those who are present. `early_accuracy` measured the variants of the first rule, on 120 jobs from seed 70000000, with 59,224 windows.

| an absent worker is silent | wrong in 1,000 windows | in 1,000 answers shown |
|---|---|---|
| always | 70.3 | 216 |
| if it is usually heard from, and now is not | 26.1 | 93.6 |
| if the waits for it also began within 0.8 s of its last events | 1.60 | 6.27 |
| within 0.3 s | 0.69 | 2.72 |
| the same, without the test that it is often heard from, or with 0.1 s for its last messages | 0.56 | 2.19 |

All keep about 97% of the right `silent_worker` answers. **Wrong guess:** we expected the second row to match the prototype. But the judge's state says only that a worker is usually heard, and not by whom. If its listeners are late too, nobody hears it.

What was left came from jobs that halt for another reason just as somebody is late. On 200 such jobs, the 0.3 s took the wrong answers from 107 to 39. Letting a root among the present workers come first took them to 11.
Three quarters of the windows whose reports name a frozen worker name it early too.

## On fresh jobs

| 200 jobs from seed | windows | shown | wrong | in 1,000 windows | in 1,000 shown | all-clears |
|---|---|---|---|---|---|---|
| 71000000 | 98,016 | 27,005 | 129 | 1.32 | **4.78** | 0 |
| 73000000, after one whole window could make a lead | 98,356 | 22,985 | 195 | 1.98 | **8.48** | 0 |

The goal is 3 in 1,000. The design counted windows, and by that it is met. Counted by the answers that are shown, **it is missed**. Each job is replayed with many delays, so the wrong answers are far from independent.
The second set's were not diagnosed. On the first, showing no finding that has stood from the start gave 4.05 in 1,000 shown, but lost a quarter of the right accusations. We did not keep that.

## How soon

[Its own entry](answer-times.md) has the times on real processes.
