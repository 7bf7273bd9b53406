# Shedding

**Problem.** Above 100% load the cluster never caught up. Sources' buffers overflowed at different moments, so reports
ended late *and* too ragged to judge. The goal was an answer in 10 s at 150% load, whole reports 15 s after it, and 3 s
for a small job beside it. [docs/overload.md](../docs/cluster.md#overload) says what was built.

## What to drop

| option | verdict |
|---|---|
| Some workers | Paths cross all of them. |
| Whole windows, such as one in three | Every third verdict would be `unknown`, and the judge needs windows in a row. Used only for a backlog. |
| The same slices of each window, each replaced by a note of its count | The first version. It saves nothing that is paid for each segment, which with the lazy engine is most of the cost. |
| The same slices, with nothing sent for them | Chosen. A watermark already says what a source recorded, so it can say what was shed, and a dead worker is still noticed. |

The last slices of a window are kept, in one run, as the judge reads the workers' state at its end.

## Where the decision lives

| option | verdict |
|---|---|
| Each holder refuses what it has no time for | They do not refuse the same, and the bytes have crossed the network by then. |
| In the job's record, at each seal | Seals stand still just when a disk or link is short. |
| A ledger key of its own | Another transaction, and another message to sources. |
| In the span | Chosen. It is written every second anyway, and no source can send without it. |

The controller measures only outcomes. Idle time means little on a shared machine, and costs per event change with
every engine.

## Why the first version took 12 to 13 s

- A decision held only for its own span's windows, so it took effect two windows *after* the backlog. Now the latest
  span's holds for all that is not done. Sources need not agree, since the seal counts whatever arrived.
- Counting a skipped window read its slices. The holders' lists have the counts.
- Questions about a window that was given up kept running.
- A watermark follows its segments' acknowledgements, and then queues behind what its source sent meanwhile. So a
  window is late by twice the delivery time. A source that sheds now keeps at most eight slices in flight.

## What else failed

| attempt | result |
|---|---|
| Delivery time as a quantile over bytes | One poor link, beside late telemetry from the rest, passed for overload. It is now taken for each source. |
| Skipping all windows from before the decision, or three at a time | It threw away windows that were nearly done. At three times the capacity, 11.4 s became 13.1. |
| Giving slices back evenly over 8 s | It overshot by two or three slices before the queue showed, and the neighbour waited each time. |
| A slower grace whenever deliveries are slow | Sources also wait for a store that is too small, and its reports stopped. Waiting for room has its own rule. |
| Limiting the peers' CPU with SIGSTOP, for the benchmark | Each SIGCONT wakes every thread, which costs more than the job. It uses CPU quotas. |

## Judging three tenths of a second

`accuracy --shed 7` on 400 random jobs:

| the judge | found in 10 s | wrong machine, per 1,000 | false spells an hour |
|---|---|---|---|
| nothing shed | 98.8% | 0.39 | 2.4 |
| scales everything up | 86.8% | 2.33 | 25.2 |
| compares no amounts, but guesses dead links | 74.4% | 11.6 | 4.2 |
| guesses nothing, and compares loads only if 8 steps fit | 76.8% | 0.45 | 9.0 |
| the same, and speed only if 2 fit (chosen) | 75.6% | 1.42 | 6.0 |

The misses are mostly starved jobs, dead links and pauses.

## Results

In the simulated cluster of `Overload.*`, every goal is met at 150%, whether analysis or links are short. At three times
the capacity the first answers take up to 15 s, and later ones under 10.

`bench/answers/overload.py` runs three real peers. These are single runs of 42 s with seven stragglers, on a machine
that was itself overloaded. All but the first two had slightly earlier settings of the controller, or an earlier build.
Answers are median / worst, in s.

| at 150% of | workers | answer | slices analysed | whole again after | the small job's answer |
|---|---|---|---|---|---|
| CPU, with no shedding | 160 | 18.7 / 23.9, and one not seen | 100% | | 14.0 / 24.0 |
| CPU | 160 | 3.6 / 8.7 | 32% | 9.4 | 2.2 / **6.5**, and 2.5 after the first |
| CPU | 160 | 4.3 / 9.2 | 36% | 2.4 | **3.6 / 8.0** |
| CPU | 240 | 3.5 / 9.4 | 29% | 8.2 | 3.0 / **7.7** |
| disk | 240 | 4.1 / 6.8, and one **not seen** | 34% | 6.7 | 2.8 / **3.7** |
| network | 240 | 6.1 / **11.4** | 28% | 7.8 | 2.1 / **4.6** |
| network | 200 | 6.8 / 7.4, and two **not seen** | 25% | 14.4 | **3.1 / 7.1** |

In the last three, the generator itself fell 4 to 9 s behind. A straggler that was not seen is named in its reports, but
those came in one burst with later ones.

**The small job's goal is missed.** It loses nothing, but shares the peers' event loops and the link. Those are full until
shedding begins, and again whenever a slice too many has come back. Meeting it needs priority for small jobs at intake.

## A second step for the first one's queue

Admission shifted the simulation's timing, and `Overload.ByAnElasticJob*` then analysed 49% of its slices against a bound of 50%. Its trace showed a real waste. The job had stepped back from seven slices to five, which fit, and five windows later the rest of that same queue wavered upward by 0.3 s, so it stepped to three. A short queue's growth now counts only ten windows after the last step. A long queue counts as before.

## One burst that passed for lasting pressure

`--lives` 5239 and 5262 shed with no overload on 91d9e291. In both, processes delivered a backlog in one burst and exited, while a late or absent process kept the reports waiting.
A peer remembers each source's last delivery for 6 s. Pressure counted as lasting once the typical delay had *changed* three times, and it also changes as deliveries are forgotten or quick ones shift the weights.

Peers now also say how old their newest slow delivery is, and only a fresh one counts. With that patch alone on 91d9e291, both seeds pass. Seed 70019 passes there even without it, so it shows nothing.
`Pace.TakesOneBurstOfSlowDeliveriesForNoOverloadWhileTheyAreRemembered` holds the rule. The other option was to leave a source's own wait out of its deliveries' time. It was rejected on paper, as the allowance for a backlog after an outage rests on that wait.

## A second step after a slice too many

A change to restores shifted the simulation's timing, and `Overload.OfTheAnalysis*` analysed 48.8% against its bound of 50%. Its trace showed the waste [that was known](bugs/720-a-deferred-backlog-ran-out-of-grace.md). The job stepped back from a slice too many, nearly fitted, and so drained its queue of 2 s too slowly to be spared a second step.

| change | share analysed, over eight seeds | failures in 24 runs of three `Overload` tests |
|---|---|---|
| None | 48.8 to 53.3%, mean 51.1 | 5 |
| **Such a job takes a second step only above 3 s** | 49.7 to 56.3%, mean 53.3 | 2 |
| Give slices back half as fast near the limit | 48.8 to 54.2% | 12, mostly for a slow recovery |

So those tests have a little more margin, and still fail with some seeds.
