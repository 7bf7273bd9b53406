# The rate at first contact, on a fourth set of Spark, PyTorch and Dask programs

I had not read the judge. I read the manual, the adapters' pages, the harness, some of the older programs and the third set's entry, and then wrote six programs. I read the adapters' code only once the runs had begun. All answers are model-labelled.

**The build, the adapters and the harness were those of 2583747d in every run of first contact,** from a copy that no later fix touched. I chose each run's faults before the first began, and the seed drew their order, victims and strengths. Runs had `--calm 15`, where the default is 20. Each program was tried once without holdup, to size it.

| program | what it is | step | seed |
|---|---|---|---|
| `cranes` | PPO under DDP: a rollout without gradients, and then eight short updates. | 0.5 s | 16601 |
| `scans` | A `dask.delayed` pipeline of images, on two threads a machine. | 2 s | 16602 |
| `triage` | A Spark 3.5 MLlib pipeline, with many short jobs, broadcasts and a cache. It ran under the name `tickets`. | 7 s, falling to 4 s | 16603 |
| `boilers` | Spark 4.1 Structured Streaming with no trigger, `applyInPandasWithState` and two actions a batch. It is paced. | 3 s | 16604 |
| `fabrics` | A GAN, with two models under DDP and two optimizers. | 0.1 s | 16605 |
| `genomes` | Dask arrays: a persisted table, a randomized SVD and a gradient descent. | 1.2 s | 16606 |

## Result

There were 27 faults that cost a fifth or more, and 27.0 healthy minutes. Of those, 12.1 were around the faults, with 0.3% confirmed and 7.6% of leads or `unknown`. The rest are from five later runs with no fault, for which `triage` had no time. The goals ask for 40 faults and two hours.

| mark | result | goal |
|---|---|---|
| named rightly and for good in 10 s | **26 of 27** | 97% |
| the first suspect is right for good in 3 s | **25 of 27** | 95% |
| lasting faults that are confirmed and page | 4 of 4 | 95% |
| advice to restart a healthy machine | **1 s** | none |
| pages for a healthy job | 0 | none |
| all-clears for a harmed job | **7 s** | none |
| of 1,619 healthy seconds, with a confirmed finding | 0.4% | under 0.5% |
| with a lead or `unknown` | **5.4%** | under 5% |
| a gain is given | 20 of 23 | 80% |
| its error at the median | **7.0%** | 5% |
| its error at the 90th percentile | **20.3%** | 15% |

## Every run

A star marks a fault of 75 s. The hypervisor took at most 2.2% of a machine's core during any fault. The machine's other 28 cores had a load of 50 to 240, and shared its disk and memory.

```
cranes-flat-out-16601
  quota                machine2 loss  71%  named  1.9 s ok    suspected  0.9 s ok    gain 3.50 for 3.46
  slow-simulator       machine1 loss  63%  named  6.5 s ok    suspected  5.5 s MISS  gain 2.58 for 2.64  ALL-CLEARS 2
  slow-card            machine1 loss  73%  named  1.7 s ok    suspected  0.7 s ok    gain 3.75 for 3.52
  frozen               machine3 loss  98%  named  7.8 s ok    suspected  2.1 s ok
  weak-rival*          machine3 loss  31%  named  3.1 s ok    suspected  1.1 s ok    gain 1.35 for 1.48  confirmed  paged
  healthy for 111 s: 0 confirmed, 5 leads or unknown, 3 counted as harm  [5 slow_worker machine1]
scans-flat-out-16602
  rival                machine3 loss  36%  named  2.3 s ok    suspected  1.3 s ok    gain 1.60 for 1.62
  frozen               machine1 loss  91%  named  7.1 s ok    suspected  1.5 s ok
  more-passes                   loss  48%  named  2.6 s ok    suspected  1.5 s ok    gain 2.17 for 1.88
  pauses               machine1 loss  43%  named  2.1 s ok    suspected  1.1 s ok    gain 1.80 for 1.78
  slow-storage*        machine2 loss  40%  named  1.7 s ok    suspected  0.7 s ok    gain 1.86 for 1.67  confirmed  paged
  healthy for 94 s: 0 confirmed, 3 leads or unknown, 0 counted as harm  [3 unknown]
tickets-flat-out-16603
  frozen               machine2 loss  84%  named  7.7 s ok    suspected  1.9 s ok    gain none for 6.25
  quota                machine3 loss  48%  named  1.7 s ok    suspected  0.7 s ok    gain 2.12 for 1.78
  rival                machine3 loss  54%  named  1.9 s ok    suspected  0.9 s ok    gain 1.65 for 2.06
  slow-card            machine1 loss  66%  named 26.5 s MISS  suspected 22.3 s MISS  gain none for 2.70  ALL-CLEARS 5  [12 slow_worker machine1 blocked confirmed; 8 none; 4 unknown]
  pauses*              machine1 loss  70%  named  2.4 s ok    suspected  2.4 s ok    gain 3.47 for 3.23  confirmed  paged
  healthy for 153 s: 1 confirmed, 15 leads or unknown, 4 counted as harm  [6 skew stage treeAggregate at RDDLossFu more_work standing; 3 slow_worker 192.0.2.1 cpu_contention; 2 unknown]
boilers-paced-16604
  quota                machine1 loss  18%  mild, so not graded  [13 slow_worker machine1 cpu_quota confirmed; 6 slow_worker machine1 cpu_quota; 1 unknown]
  frozen               machine1 loss  84%  named  7.8 s ok    suspected  2.0 s ok    gain none for 6.06
  pauses               machine3 loss  42%  named  2.1 s ok    suspected  1.1 s ok    gain 2.46 for 1.48
  slow-card            machine1 loss  46%  named  9.0 s ok    suspected  3.4 s ok    gain 2.71 for 1.41
  rival*               machine1 loss   6%  mild, so not graded  [72 slow_worker machine1 cpu_contention confirmed restart_helps; 1 none; 1 slow_worker machine1 cpu_contention]
  healthy for 150 s: 1 confirmed, 22 leads or unknown, 6 counted as harm  [7 unknown; 5 slow_worker machine3 blocked; 3 slow_worker machine3 cpu_contention]
  WRONG RESTARTS in 1 windows, from 1799590805
fabrics-flat-out-16605
  rival                machine1 loss  79%  named  1.7 s ok    suspected  0.8 s ok    gain 4.97 for 4.74
  pauses               machine1 loss  68%  named  2.5 s ok    suspected  2.5 s ok    gain 3.56 for 2.96
  slow-shards          machine3 loss  63%  named  0.8 s ok    suspected  0.8 s ok    gain 2.65 for 2.66
  lost-packets         machine2 loss  92%  named  1.5 s ok    suspected  0.5 s ok
  quota*               machine1 loss  41%  named  2.7 s ok    suspected  0.7 s ok    gain 1.65 for 1.63  confirmed  paged
  healthy for 107 s: 0 confirmed, 8 leads or unknown, 6 counted as harm  [5 slow_worker machine3; 3 slow_worker machine3 slow_core]
genomes-flat-out-16606
  lost-packets         machine3 loss  62%  named  2.3 s ok    suspected  1.3 s ok    gain 2.57 for 3.11
  quota                machine1 loss  61%  named  1.6 s ok    suspected  0.7 s ok    gain 2.61 for 2.48
  frozen               machine2 loss  94%  named  7.3 s ok    suspected  1.6 s ok
  slow-card            machine2 loss  76%  named  2.6 s ok    suspected  1.2 s ok    gain 4.41 for 4.18
  weak-rival*          machine2 loss  18%  mild, so not graded  [32 slow_worker machine2 cpu_contention confirmed restart_helps; 22 none; 7 unknown]
  healthy for 109 s: 0 confirmed, 2 leads or unknown, 1 counted as harm  [2 slow_worker machine3 cpu_contention]
boilers-paced-16621
  healthy for 220 s: 0 confirmed, 3 leads or unknown, 0 counted as harm  [3 slow_operator stage start [Exchange, FlatMapGr]
scans-flat-out-16622
  healthy for 169 s: 0 confirmed, 7 leads or unknown, 2 counted as harm  [7 slow_worker machine3]
cranes-flat-out-16623
  healthy for 167 s: 4 confirmed, 20 leads or unknown, 12 counted as harm  [7 slow_worker machine3 standing; 5 slow_worker machine1 slow_core; 5 slow_worker machine3]
genomes-flat-out-16624
  healthy for 172 s: 0 confirmed, 0 leads or unknown, 0 counted as harm
fabrics-flat-out-16625
  healthy for 167 s: 0 confirmed, 2 leads or unknown, 0 counted as harm  [2 slow_worker machine3 slow_core]
```

## The misses

### 1660. A slow simulator made a rollout planned work

In `cranes`, machine1's simulator slowed, and the job lost 63%. For 5 s the verdict was `none`, and for four of them there was no throughput and no suspect. The rollout now took over 0.25 s, so the adapter marked it as an evaluation. [That is fixed](adapters-against-their-engines.md).

### 1662. A slow card under an MLlib pipeline

In `triage`, machine1's card was limited to 3.7 Mbit/s, and the job lost 66%. For 12 s the verdict was a confirmed `slow_worker` there, with the cause `blocked`: its tasks waited for broadcasts, which the plugin counted as running. That part is fixed.

Eight seconds were `none`, with health `fine` and no throughput. Two of them had a first suspect that named the right network. A step of this program is many different jobs, and it was still getting faster. A second drill with the fixed plugin (16612) had no `slow_worker`, but had 21 s of `none` in 44. The older program `parcels` (16613) lost its pace in the same way under a slow database, as its first slow batch ended.

### 1661, 1663, 1664 and 1666. Healthy seconds

- **1661.** In `scans`, 3 s were `unknown`, because "the backlog is growing". That backlog is the count of unfinished tasks, which jumps with each graph.
- **1663.** In the first two passes of `triage`, the driver was a `slow_operator` for 2 s, of which one was confirmed, and a `slow_worker` for 3 s.
- **1666.** In `triage`, 8 s had a standing `skew` or `slow_worker` in the stage that fills the cache. That is fixed.
- **1664.** In `boilers`, 22 s had a lead or `unknown`, most of them before the first backlog had been worked off. Fourteen seconds after machine3's pauses had ended, one report advised restarting it, while the job did more than it was offered.
- In `cranes` and `fabrics`, 13 s had a lead on a rank whose backward pass really took about 1.5 times as long as the others'. The job was 15 to 25% slower then. My guess is that other work shared its physical core. The later runs had more of the same, of which 4 s were confirmed in `cranes`. I gave these no number.

### 1665. Gains

`boilers` was given 2.46 for 1.48 under pauses, and 2.71 for 1.41 behind a slow card. Its gains rose throughout each fault. A paced job's true gain is taken to be its input over its throughput, which leaves out any spare capacity. Two of the three missing gains are frozen machines, whose losses read 84% because a step's count is spread over the step.

## Runs that are not first contact

These checked the fixed adapters, with the program of 2583747d, once each.

```
cranes-flat-out-16611
  slow-simulator       machine3 loss  45%  named  1.6 s ok    suspected  0.6 s ok    gain 1.92 for 1.79
  healthy for 29 s: 0 confirmed, 7 leads or unknown, 6 counted as harm  [5 slow_worker machine3; 2 slow_worker machine3 slow_core]
tickets-flat-out-16612
  slow-card            machine2 loss  69%  named  never MISS  suspected 39.8 s MISS  gain 8.42 for 2.80  ALL-CLEARS 17  [21 none; 5 slow_link 192.0.2.1 packet_loss confirmed; 4 unknown]
  frozen               machine2 loss  81%  named  7.8 s ok    suspected  2.1 s ok    gain none for 5.21
  healthy for 141 s: 2 confirmed, 19 leads or unknown, 7 counted as harm  [8 unknown; 4 slow_operator stage treeAggregate at IDF.scala; 3 slow_operator stage parquet [Project, WriteFil]
parcels-flat-out-16613
  slow-database                 loss  76%  named  never MISS  suspected 11.8 s MISS  gain none for 3.65  ALL-CLEARS 3  [8 slow_operator stage start [Exchange, StateStor blocked; 6 slow_operator stage start [Exchange, StateStor blocked confirmed; 3 none]
  rival                machine2 loss  57%  named  2.3 s ok    suspected  1.2 s ok    gain 2.60 for 2.05
  healthy for 105 s: 0 confirmed, 3 leads or unknown, 23 counted as harm  [2 slow_operator stage start [MicroBatchScan, Bat; 1 slow_operator stage start [MicroBatchScan, Bat stuck]
spark-kmeans-flat-out-1
  frozen               machine3 loss  85%  named  7.8 s ok    suspected  2.0 s ok    gain none for 6.67
  rival                machine2 loss  64%  named  3.9 s ok    suspected  1.0 s ok    gain 1.70 for 2.62
  healthy for 63 s: 0 confirmed, 12 leads or unknown, 1 counted as harm  [6 slow_worker machine3 standing; 5 skew machine3 more_work standing; 1 slow_operator stage collect at kmeans.py:76 more_work]
clicks-paced-1
  frozen               machine1 loss  87%  named  7.8 s ok    suspected  2.1 s ok    gain none for 7.81
  slow-card            machine2 loss   6%  mild, so not graded  [9 none; 2 slow_network machine2 confirmed; 1 unknown]
  healthy for 92 s: 0 confirmed, 1 leads or unknown, 0 counted as harm  [1 slow_operator stage start [Exchange, StateStor]
screening-flat-out-15209
  slow-database                 loss  68%  named  7.8 s ok    suspected  1.8 s ok    gain 1.49 for 3.14
  healthy for 54 s: 0 confirmed, 3 leads or unknown, 2 counted as harm  [2 slow_worker machine1; 1 slow_worker machine3 stuck]
```

With the old plugin and the same seed, `parcels` had its slow database named in 3.0 s, with no all-clear. That fault was milder, with a quota of 0.036 cores against 0.021 and a loss of 56% against 76%. So the pair does not show whether the plugin had a part in the miss.

The gate's three recordings of Spark were not replaced. The new `clicks` had too mild a slow card to prove anything, and the analysis was being changed against the old ones.
