# The time to an answer, when two things fail at once

`bench/answers/run.py` begins a fault and a failure in the same second, on real processes, and asks `holdup why` until the answer stays right. A wrong answer at any time counts as never.
[The manual](../bench/answers/README.md) has the table. These are the misses that it found.

| miss | cause | change |
|---|---|---|
| 2.4 s with no failure at all | A lead took parts of two windows. | Gross slowness for the last four fifths of a window makes one. |
| 9.6 s beside a finished process | The chain lagged on busy cores, its answer expired, and an older report took its place. | An early answer stands while the reports are older. |
| a paused peer | `why` gave each peer a turn, and waited it out. | It asks the next after 150 ms, and keeps the first call. |
| a slow peer | It had to stall three times as much as the others, which is impossible when they are under a quota. | What is left of their time is compared too. |

## A lead from one window

| slow for | 95th percentile, with no failure | cost |
|---|---|---|
| parts of two windows | 2.41 s, the worst of a few | |
| all of one window | 2.09 s, of 20 | On 400 mixed jobs, with a first form of the rule: 20 windows name a wrong machine as before, and 14 false spells for 15. |
| its last four fifths | not timed; the four misses above all began in a window's first 0.15 s | On 300 fresh jobs, wrong machines (9 windows) and false spells (3) are unchanged. |

The rule leaves out a worker that waits for a core, as such a neighbour is often gone in a second. Confirmation takes as long as before.

## The killed culprit

Seven of twenty onsets count as never. In each, `slow_worker` was the answer for the onset's own window, and the right one came within 2.5 s and stayed. In three, the reports had said so before the onset.
That row's job is real, and the machine's load was over 100, so its workers were probably slow in fact. A few onsets under less load had all been right, in 2.5 s at worst. It has not been repeated on a quiet machine.

## Peers at 70% of their CPU

We first held the peers to their share by stopping and continuing them. That stalls all their threads for tens of milliseconds, and gave 5 to 6 s or never. A cgroup's quota is what a deployment has, so the benchmark uses that.

With one of three peers killed, paused or ten times slower, two onsets each took at worst 2.7, **3.7** and **4.4 s**, before the changes above. The other two peers then need 105% of their quota.
The time went to copying at the fence (0.4 to 0.9 s), the ledger's election, and twelve rounds of questions.

## One slow read

`Lives.ASlowReadIsPassedOverThoughNoPeerHoldsAWholeSlice` at last shows the [slow read](strict-oracle.md) that held a report up. If every peer must fetch from the slow one, all are slow to answer, and none stands out.
A disk now counts as slow for a read of over 0.5 s, as for a write, so fetches leave it. With reads of 6 s the report comes after 2.1 s, where it took 6.1.

Of 150 scripted runs with cut links and slow writes as well, 33 had a report over 3 s late. One was this, and now takes 3.7 s for 7.6. In the other 32 the window waited for a source that was cut off from one holder while
another's writes took seconds. That is two failures, and its events have no second disk meanwhile.

## On a quiet machine

At `c79516d2`, on 32 idle cores. Times are the median, the 95th percentile and the worst, in seconds. The first four rows have twenty onsets each, ten at once.

| while a straggler or freeze begins | goal | answer | final report |
|---|---|---|---|
| nothing else | 2 | 1.50, **2.18**, 2.20 | 1.54, 2.25, 2.25 |
| the culprit is killed | 3 | 1.79, 2.28, 2.36 | 7.43, 7.81, 7.92 |
| a zone of three is lost | 3 | 1.44, 1.75, 1.84 | 1.39, 1.80, 1.90 |
| two peers of six are lost | 3 | 1.43, 1.99, 2.31 | 1.43, 2.02, 2.38 |
| 150% of the CPU for 120 s; whole again after 13.3 s | 10 | 4.11, 6.14, 9.02 | |
| a small job beside that | 3 | **3.70, 5.20**, 5.34 | |

The two late onsets of the first row began in the last eighth of a window, and the next whole window did not make a lead.
