# The rate at first contact, on a third set of Spark, PyTorch and Dask programs

I had not read the judge, the adapters' code or the journal's entries on verdicts. I read the manual, the harness and three of the older programs; and, once the runs had begun, the heading of the second set's entry and some of the list of bugs. I wrote six programs, and fixed nothing in the product, the harness or the grader. All answers are model-labelled.

**The build was 6d7a6502 in every graded run.** I chose each run's faults before it began, and the seed drew their order, victims and strengths. To fit the time, runs had `--healthy 25 --calm 12`, where the defaults are 40 and 20.

| program | what it is | step | seed |
|---|---|---|---|
| `roads` | A U-Net under DDP, in epochs, with accumulation, an average of the weights, a validation and saves. | under 0.25 s | 15201 |
| `screening` | Spark 3.5 with cached RDDs, which asks Redis about each record. | 2 s | 15202 |
| `auctions` | Spark 3.5 Structured Streaming, which joins two streams within watermarks. It is paced, with a trigger of 3 s. | 3 s | 15204 |
| `student` | A distillation under FSDP2, with a frozen teacher, recomputed activations and sharded saves. | 0.4 s | 15205 |
| `cohorts` | Spark 4.1 SQL, with CSV, a broadcast join, window functions, ORC and two reports in each step. | 2 to 3 s | 15206 |
| `reviews` | A Dask bag that becomes a DataFrame and is shuffled. | 2.4 s | 15207 |

## Result

There were 23 faults that cost a fifth or more, and 9.6 healthy minutes. The goals ask for 40 faults and two hours.

| mark | result | goal |
|---|---|---|
| named rightly and for good in 10 s | **20 of 23** | 97% |
| the first suspect is right for good in 3 s | 22 of 23 | 95% |
| lasting faults that are confirmed and page | **3 of 5** | 95% |
| advice to restart a healthy machine | **7 s** | none |
| pages for a healthy job | 0 | none |
| all-clears for a harmed job | **44 s** | none |
| of 576 healthy seconds, with a confirmed finding | **1.7%** | under 0.5% |
| with a lead or `unknown` | 3.0% | under 5% |
| a gain is given | **15 of 20** | 80% |
| its error at the median | 4.2% | 5% |
| its error at the 90th percentile | **27.4%** | 15% |

## Every run

A star marks a fault of 75 s. The last line of each run is how quiet its cores were: the hypervisor's mean share of each, and the CPU time of other threads that were last seen on any of the four, sampled every 3 s, as a share of one core. That misses short processes. The machine's other 28 cores had a load of 80 to 240, and shared its disk and memory.

```
roads-flat-out-15201
  frozen               machine1 loss  99%  named  7.3 s ok    suspected  1.5 s ok
  slow-disk            machine3 loss  55%  named  2.0 s ok    suspected  1.0 s ok    gain 2.24 for 2.27
  slow-card            machine2 loss  65%  named  1.7 s ok    suspected  0.7 s ok    gain 2.85 for 2.89
  weak-rival           machine3 loss  50%  named  2.1 s ok    suspected  1.0 s ok    gain 1.94 for 2.16
  pauses*              machine3 loss  65%  named  2.4 s ok    suspected  1.2 s ok    gain 2.92 for 2.80  confirmed  paged
  healthy for 79 s: 0 confirmed, 0 leads or unknown, 0 counted as harm
  steal 0.3%, other threads 3.7%
screening-flat-out-15202
  slow-database                 loss  65%  named  3.9 s ok    suspected  0.9 s ok    gain 2.54 for 2.72
  pauses               machine3 loss  48%  named  2.4 s ok    suspected  1.2 s ok    gain 2.20 for 1.73
  lost-packets         machine3 loss -13%  mild, so not graded  [19 none]
  rival*               machine3 loss  62%  named  2.6 s ok    suspected  0.7 s ok    gain 2.61 for 2.63  confirmed  paged
  healthy for 81 s: 0 confirmed, 1 leads or unknown, 0 counted as harm  [1 slow_operator stage count at screening.py:35 stuck]
  steal 0.0%, other threads 0.7%
auctions-paced-15204
  frozen               machine3 loss  87%  named 12.0 s MISS  suspected  1.5 s ok    gain none for 7.63  [13 silent_worker machine3 confirmed restart_helps; 3 silent_worker machine3; 3 slow_dependency shuffle fetch from or to executo blocked]
  pauses               machine2 loss  10%  mild, so not graded  [16 slow_worker machine2 paused confirmed restart_helps; 2 slow_worker machine2 paused; 1 none]
  more-input                    loss  -2%  harmless, so not graded  [19 none]
  quota*               machine3 loss  12%  mild, so not graded  [64 slow_worker machine3 cpu_quota confirmed; 6 slow_operator stage start at <unknown>:0 #3 confirmed; 3 slow_worker machine3 cpu_quota]
  healthy for 137 s: 10 confirmed, 15 leads or unknown, 14 counted as harm  [7 unknown; 7 slow_worker 192.0.2.1 cpu_contention confirmed restart_helps; 3 slow_operator stage start at <unknown>:0 #3]
  WRONG RESTARTS in 7 windows, from 1799583214
  steal 2.0%, other threads 1.4%
student-flat-out-15205
  quota                machine3 loss  49%  named  3.1 s ok    suspected  1.1 s ok    gain 1.96 for 1.88
  frozen               machine3 loss  98%  named  8.0 s ok    suspected  2.2 s ok
  rival                machine2 loss  74%  named  1.6 s ok    suspected  0.6 s ok    gain 3.79 for 3.82
  lost-packets         machine3 loss  94%  named  2.7 s ok    suspected  1.7 s ok
  long-sentences*      machine1 loss  39%  named 13.0 s MISS  suspected  1.0 s ok    gain none for 1.65  UNCONFIRMED  NO PAGE  ALL-CLEARS 8  [63 skew machine1 more_work; 11 none]
  healthy for 81 s: 0 confirmed, 0 leads or unknown, 0 counted as harm
  steal 0.7%, other threads 2.9%
cohorts-flat-out-15206
  quota                machine3 loss  52%  named  2.1 s ok    suspected  1.1 s ok    gain 1.38 for 2.02
  rival                machine3 loss  43%  named  2.4 s ok    suspected  1.4 s ok    gain 1.69 for 1.69
  frozen               machine1 loss  89%  named  7.0 s ok    suspected  1.4 s ok    gain none for 8.77
  slow-card*           machine2 loss  77%  named  never MISS  suspected 75.2 s MISS  gain none for 4.35  UNCONFIRMED  NO PAGE  ALL-CLEARS 36  [36 none; 16 unknown; 9 slow_link machine2 packet_loss]
  healthy for 130 s: 0 confirmed, 0 leads or unknown, 0 counted as harm
  steal 0.2%, other threads 6.4%
reviews-flat-out-15207
  frozen               machine3 loss  88%  named  8.5 s ok    suspected  1.4 s ok    gain none for 8.26
  more-hashes                   loss  51%  named  5.9 s ok    suspected  2.9 s ok    gain 2.19 for 2.05
  slow-card            machine3 loss  65%  named  2.5 s ok    suspected  2.1 s ok    gain 2.53 for 2.65
  rival                machine1 loss  45%  named  2.5 s ok    suspected  0.5 s ok    gain 1.76 for 1.78
  quota*               machine1 loss  24%  named  3.1 s ok    suspected  1.3 s ok    gain 1.31 for 1.33  confirmed  paged
  healthy for 68 s: 0 confirmed, 1 leads or unknown, 0 counted as harm  [1 unknown]
  steal 0.0%, other threads 1.9%
```

These runs are not in the table:

- **`reviews` with seed 15203 broke off, by my mistake.** Its description looked for a stage `fingerprint|dataframe`, and Dask had fused that work into `bag-from-delayed`. The harness noticed only when that fault's turn came, after three others, and left no bundle, so I never saw their verdicts. I took the right name from Dask's own task stream, and ran it again with a new seed.
- **Three trials with no fault** sized the Spark programs while the build was under way, on an earlier development build and with seed 1. Of their 175 healthy seconds, none had a confirmed finding and 6 had a lead or `unknown`. After them I lowered the rate of `auctions` from 25,000 to 14,000, as it had hardly caught up.
- Two short recordings were made for the gate afterwards, once each, on the same build, and with faults that had been named before. In `roads` (15208), a slow disk and a slow card were named in 2.3 and 2.1 s. In `screening` (15209), the slow database was named in 6.2 s, with a gain of 1.51 for 2.07. One of their 89 healthy seconds had a lead.

## The misses

### 1520. A slow card became the usual, and a job at a quarter of its pace got 36 s of all-clears

This is the worst. In `cohorts`, machine2's card was limited to 2.6 Mbit/s from 1799583971 for 75 s. Each step took 9 to 10 s, where it had taken 2.0 s before and took 2.0 s afterwards.

holdup named machine2's network within 2 s, and had it confirmed from the 4th second to the 10th. At 1799583982, as the first slow step ended, the verdict became `none` and health became `fine`, with no throughput. The rest was mostly `none` and `unknown`, with three seconds of `slow_worker` and nine of an unconfirmed `slow_link`. Throughput came back into the report after 41 s, as 65 to 99% of the usual, while the truth was 23%. Nothing paged.

- The all-clear read: "No one thing holds the job up: it goes as fast as its steps allow ... That rests on its backlog, with no measure of its throughput or latency." This batch job has no backlog, and the report's health had none.
- In the same report, the first suspect was that TCP to machine2 "loses 57% of its packets".
- The suspects' "before" moved too. It was "at most 0% between any two hosts before" in the 10th second, and "at most 27%" in the 25th.

The manual says that a fault never becomes the baseline by lasting. My guess, from outside, is that holdup learnt the job's step afresh. A step here is three queries of several jobs each, and the job had been getting faster throughout.

### 1521. A rank with longer sentences was an all-clear for 11 s, and then a lead for good

In `student`, rank 0's sentences grew from 64 tokens to 142, and steps and sentences a second fell by 39%. The first suspect was right after 1 s. The verdict was `none` for 11 s, with a note that "rank 0 is on 85% of the critical path: its backward gets 2.3x the records". Then it was the right `skew` for 63 s, but never confirmed, with no gain and no page.

Health gave a throughput of about 90 to 100%. holdup counts tokens, and those fell by only 14%, while the program counts sentences. So the size of the harm is open to argument. But the other two ranks did 39% less by either count, and waited for rank 0.

The teacher's forward pass, which runs under `no_grad` in every step, is called `evaluation`. The manual says that evaluations are planned work. I do not know whether that played a part.

### 1522. A stream that kept up drew confirmed advice to restart its driver

In `auctions`, from 1799583204 to 1799583225, there were 7 s of `unknown` and then `slow_worker` at the driver, with `cpu_contention`. Ten healthy seconds were confirmed, and seven advised a restart. Health gave 38 to 67% of the usual throughput.

The job had just worked off the backlog of its start. In those seconds it did 16,100 records a second for an input of 15,300, and its backlog fell from 78,000 to 62,000. Its best rate on the backlog had been 26,800.

The measurement itself may be true: the driver "waited for a core for 44% of the time". It shares the fourth core with the peers, the master and its own compiler, and this run had the most steal, 2% on average. But the job's throughput had not halved, and no fault had been injected.

### 1523. A frozen executor was a slow dependency for 3 s

In `auctions`, machine3 was frozen. The verdict was `silent_worker` there for 2 s. For the next 3 s it was `slow_dependency` on "shuffle fetch from or to executor-0", which is the frozen executor, while the first suspect said that no events came from it. Then it was right again. Reports are 6 s late beside a silent worker, so it was named for good after 12.0 s. The other four frozen machines took 7.0 to 8.5 s.

### 1524. "Only 3 tasks for 6 workers", in a job with three slots

This fault cost 12%, so it is not graded. Under a CPU quota in `auctions`, the right verdict gave way in six seconds to a confirmed `slow_operator`: "it has only 3 tasks for 6 workers, so the rest are idle", with advice to add partitions. There are three slots. Each executor has a second worker, for its messages, which seems to be counted. Window 1799583366 is one.

### 1525. Gains

- A quota in `cohorts` was given 1.38 for 2.02, and pauses in `screening` 2.20 for 1.73. Both jobs were still getting faster, so the truth is uncertain too.
- Two of the five missing gains are those of 1520 and 1521. The other three are frozen machines. Those jobs stood still, but the harness spreads a step's count over the whole step, so their losses read 87 to 89% and fall just short of being left out. I left the grader as it is. Without them, a gain was given for 15 of 17.

## What misled me

- Stages of PySpark's DataFrame writers and streams are named `stage orc at <unknown>:0 #3` and `stage start at <unknown>:0 #2`. The manual promises a call site, such as `stage count at etl.py:31`, and I could not tell which part of my query these were.
- The manual says that a Dask operator is a task's prefix, but not that fusion hides the names of one's own functions.
- The harness checks a description's `stage` only when that fault begins, and then loses the whole run. It could check after the warm-up. Nothing short of a run lists a program's operators.
- `--show` and `truth.json` do not give the steal of each second, and the fourth core's is not measured at all, although a Spark driver runs there.
- Some sentences are broken: "driver's driver: program is kept from running", and "On the network of executor-0 on machine3.holdup.test is new to the job, or seldom runs." A health of `stopped` stood for one second on a healthy stream that was 1.9 s past its last output, with a trigger of 3 s.
