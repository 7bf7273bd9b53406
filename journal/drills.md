# Drills on real programs

## The problem

holdup was 98% right on its simulator, and a new user's programs got 8 of 20 faults named within 10 s. `bench/incidents` ran real faults, but on four jobs that the judge had been tuned on, and it graded windows and not faults.
Nothing in the project could answer "what happens with a program that we have never seen?" in less than an afternoon.

## Decisions

**Share the lab with `bench/incidents`, and keep the two graders.** The machines, cgroups, network, PostgreSQL, the placed Flink and the faults `quota`, `rival`, `pauses`, `frozen` and `lost-packets` are written once, there.
Folding that benchmark in whole would have changed the workload of its fault test, and it checks causes, which the drills' goals do not. Its Flink job and its source are now the weaker of two, and could go.

**One bundle for a whole run, and not one for each fault.** A bundle's opening state is of the engine that made it, so a changed judge would learn a job's usual from 15 s. From the job's start it learns as it would live. Twelve runs take 129 MB.

**Times are to a report's arrival.** The live delay of each window is kept in the truth, so grading offline gives the same figures. The delay was about 0.05 s while healthy in the run that I looked at. A frozen machine's reports wait 6 s, so `frozen` was named in 7.5 to 7.8 s all three times, and can never meet the 3 s goal from final reports.

**Pages come from the live `holdup_harmed_seconds`.** A copy of the alert's clock in Python would drift from the real one. The price is that `--grade` cannot show what a change does to pages. Only the clock's rise within a fault counts, so an earlier fault does not help.

**Harm comes from three counts that the program prints:** offered, read and done. A paced job is held to what it was offered, which makes waves and falls of input no loss.

**The gain is graded against the second half of a fault.** My first version took the loss from 3 s on. With Flink's default buffers, a quota on Payments gave 15,142, 12,361 and then 3,409 records a second, 4 s apart, as the other machines drained what was in flight.

**Other work on the cores.** At first a fault was not graded if other processes took 15% of a machine's core. That threw away 7 of 53, nearly all of them faults that leave a core idle (pauses, a slow card). Probably the kernel takes a core with only an idle-class spinner for a free one, and sends unpinned processes there; I never caught one in the act.
That biased the sample. A machine now has 25 times the usual weight, so strays get little but idle time, and only the hypervisor's steal disqualifies. The last two runs of the first results (`leaders-rocksdb`, `spark-kmeans`) had the new rule.

**A slow card has a floor of 1 Mbit/s.** In `clicks`, 40% of what the machine used was 0.3 Mbit/s, which stopped the job. That fault is in the first results as it ran.

**Not done.** conda-forge's Flink libraries and PyTorch have no examples, so only Spark's `kmeans.py` and `als.py` are run. MPI stays in `bench/incidents`. The simulator has been taught nothing yet.

## First results: 91d9e291, seed 1

These were recorded before anything was fixed, by someone who had not read the judge. Payments, Leaders, `nightly` and `ranker` are rewritten from the adoption study's programs, so they are not first contact; the other programs are new.
Each run had four cores of a 32-core virtual machine whose other cores were saturated by builds, and three to five faults drawn from its list. `features` and `visits:waves` were not run, for lack of time. The answers are model-labelled.
Of 53 changes, 32 were owed an answer, 10 were mild, 7 disturbed and 4 harmless. That is short of the 40 faults and two healthy hours that the goals ask for. A star marks a lasting fault.

```
classifier-flat-out-1
  weak-rival           machine1 loss  32%  named  2.1 s ok    suspected  2.1 s ok    gain 1.36 for 1.49
  pauses               machine3 loss  72%  disturbed, so not graded  [17 slow_worker machine3 paused confirmed restart_helps; 2 slow_worker machine3 paused]
  large-images         machine1 loss  50%  named  2.7 s ok    suspected  2.7 s ok    gain 1.14 for 1.96
  quota*               machine2 loss  33%  named  2.0 s ok    suspected  2.0 s ok    gain 1.37 for 1.50  confirmed  paged
  healthy for 110 s: 0 confirmed, 0 leads or unknown, 0 counted as harm
clicks-paced-1
  lost-packets         machine1 loss  -4%  mild, so not graded  [11 none; 4 unexplained; 2 slow_network shuffle fetch from or to executo]
  frozen               machine1 loss  91%  named  7.7 s ok    suspected  7.7 s MISS
  rival                machine2 loss  -1%  mild, so not graded  [14 slow_worker machine2 cpu_contention confirmed restart_helps; 3 none; 2 slow_worker machine2 cpu_contention]
  slow-card            machine1 loss  94%  named  never MISS  suspected  never MISS  [11 slow_worker machine1 blocked confirmed; 2 none; 2 slow_worker machine1 blocked]
  quota*               machine3 loss   5%  disturbed, so not graded  [69 slow_worker machine3 cpu_quota confirmed; 3 slow_worker machine3 cpu_quota; 2 none]
  healthy for 156 s: 16 confirmed, 4 leads or unknown, 19 counted as harm  [16 slow_operator 192.0.2.1 more_work confirmed; 2 slow_operator stage start at <unknown>:0; 1 slow_operator 192.0.2.1 more_work]
leaders-flat-out-1
  weak-rival           machine2 loss  46%  named 11.3 s MISS  suspected 11.3 s MISS  gain 7.24 for 1.87  [6 unexplained confirmed; 5 slow_worker machine2 garbage_collection; 2 unknown]
  rival                machine2 loss  76%  named  2.1 s ok    suspected  2.1 s ok    gain 3.54 for 4.74
  failing-checkpoints           loss   3%  named  never MISS  suspected  never MISS  [10 unexplained confirmed; 3 unknown; 3 slow_worker machine2 cpu_contention]
  quota                machine3 loss  41%  named  1.0 s ok    suspected  1.0 s ok    gain 3.95 for 1.81
  slow-card*           machine1 loss  66%  named  2.5 s ok    suspected  2.5 s ok    gain 2.03 for 3.05  confirmed  paged
  healthy for 152 s: 49 confirmed, 78 leads or unknown, 112 counted as harm  [46 unexplained confirmed; 24 unknown; 21 unexplained]
  PAGED while healthy
leaders-rocksdb-flat-out-1
  rival                machine3 loss  52%  named 18.3 s MISS  suspected 18.3 s MISS  gain none for 1.37  [9 slow_worker machine3 blocked confirmed; 5 slow_worker machine3 stuck confirmed; 4 slow_worker machine3 stuck]
  pauses               machine1 loss  83%  named 15.5 s MISS  suspected 15.5 s MISS  [10 slow_worker machine1 paused confirmed restart_helps; 9 slow_worker machine3 blocked confirmed]
  failing-checkpoints*          loss  10%  named  never MISS  suspected  never MISS  UNCONFIRMED  NO PAGE  ALL-CLEARS 9  [10 none; 10 skew machine1 more_work standing; 8 skew OverAggregate[4] -> Calc[5] -> L more_work standing]
  healthy for 96 s: 30 confirmed, 40 leads or unknown, 48 counted as harm  [12 slow_worker machine2; 8 slow_worker machine2 confirmed; 8 slow_worker machine3 blocked confirmed]
leaders-waves-1
  more-input                    loss  -0%  harmless, so not graded  [19 none]
  quota                machine2 loss  59%  named  1.5 s ok    suspected  1.5 s ok    gain 3.58 for 2.31
  rival                machine2 loss  -0%  mild, so not graded  [16 slow_worker machine2 cpu_contention confirmed restart_helps; 2 none; 1 slow_worker machine2 cpu_contention]
  hot-key                       loss  -0%  disturbed, so not graded  [19 none]
  slow-card*           machine3 loss  40%  disturbed, so not graded  [71 slow_network machine3 packet_loss confirmed; 2 slow_network machine3 bandwidth confirmed; 1 slow_network machine3 bandwidth]
  healthy for 185 s: 0 confirmed, 0 leads or unknown, 0 counted as harm
nightly-flat-out-1
  weak-rival           machine1 loss  10%  mild, so not graded  [24 none]
  lost-packets         machine2 loss  14%  mild, so not graded  [16 none; 3 slow_network shuffle fetch from or to executo; 1 slow_network shuffle fetch from or to executo standing]
  slow-card            machine3 loss  73%  disturbed, so not graded  [8 slow_worker machine3 blocked confirmed; 4 none; 4 slow_network shuffle fetch from or to executo]
  pauses               machine3 loss  56%  disturbed, so not graded  [11 slow_worker machine3 paused confirmed restart_helps; 6 slow_worker machine3 paused; 2 none]
  rival*               machine3 loss  64%  named  2.5 s ok    suspected  2.5 s ok    gain 2.35 for 2.66  confirmed  paged
  healthy for 156 s: 0 confirmed, 1 leads or unknown, 0 counted as harm  [1 unknown]
payments-flat-out-1
  quota                machine1 loss  58%  named  1.0 s ok    suspected  1.0 s ok    gain 2.16 for 2.71
  dropped-index                 loss  88%  named 14.3 s MISS  suspected 14.3 s MISS  gain 1.40 for 9.17  [6 slow_dependency score -> merchant lookup -> coun blocked; 5 slow_network machine3; 3 slow_network machine2 bandwidth confirmed]
  rival                machine1 loss  65%  named  never MISS  suspected  never MISS  gain none for 9.35  [10 slow_network machine1 confirmed; 3 slow_network machine3 confirmed; 2 slow_network machine3 bandwidth confirmed]
  fat-records                   loss  44%  named  never MISS  suspected  never MISS  gain none for 1.74  [6 slow_network machine2 confirmed; 5 slow_network machine3 confirmed; 3 slow_network machine1 confirmed]
  pauses*              machine2 loss  69%  disturbed, so not graded  [73 slow_worker machine2 paused confirmed restart_helps; 1 slow_worker machine2 paused]
  healthy for 135 s: 88 confirmed, 39 leads or unknown, 127 counted as harm  [19 slow_network machine2 confirmed; 18 slow_network machine2 latency confirmed; 17 slow_network machine1 confirmed]
  WRONG RESTARTS in 3 windows, from 1799556988
  PAGED while healthy
payments-paced-1
  failing-checkpoints           loss  -0%  named  never MISS  suspected  never MISS  ALL-CLEARS 7  [19 none]
  quota                machine2 loss  36%  named  1.4 s ok    suspected  1.4 s ok    gain none for 1.70
  more-input                    loss   0%  harmless, so not graded  [19 none]
  lost-packets*        machine2 loss  -0%  mild, so not graded  [69 slow_network machine2 packet_loss confirmed; 3 slow_network machine2 packet_loss; 2 none]
  healthy for 161 s: 0 confirmed, 6 leads or unknown, 5 counted as harm  [2 slow_worker machine2; 2 unknown; 1 slow_network machine1 latency]
ranker-flat-out-1
  frozen               machine2 loss 100%  named  7.8 s ok    suspected  7.8 s MISS
  lost-packets         machine3 loss  59%  named  never MISS  suspected  never MISS  gain none for 2.23  [15 slow_network machine1 packet_loss confirmed; 2 none; 1 unknown]
  slow-card            machine3 loss  71%  named  never MISS  suspected  never MISS  gain none for 3.34  [18 slow_network confirmed; 1 slow_network]
  long-sequences       machine1 loss  36%  named  3.9 s ok    suspected  3.9 s MISS  gain 1.13 for 1.44
  weak-rival*          machine1 loss  42%  named  2.3 s ok    suspected  2.3 s ok    gain 1.69 for 1.75  confirmed  paged
  healthy for 122 s: 0 confirmed, 1 leads or unknown, 1 counted as harm  [1 slow_operator backward slow_core]
spark-als-flat-out-1
  frozen               machine2 loss  96%  named  7.5 s ok    suspected  7.5 s MISS
  slow-card            machine3 loss  71%  named  never MISS  suspected  never MISS  gain none for 3.45  [17 slow_worker machine3 blocked confirmed; 2 slow_worker machine3 blocked]
  lost-packets         machine1 loss   5%  mild, so not graded  [18 none; 1 slow_worker machine1 blocked]
  weak-rival*          machine1 loss  12%  mild, so not graded  [59 none; 8 slow_operator stage collect at als.py:98 more_work; 7 slow_worker machine1 cpu_contention]
  healthy for 100 s: 0 confirmed, 4 leads or unknown, 1 counted as harm  [4 slow_operator stage collect at als.py:98]
spark-kmeans-flat-out-1
  weak-rival           machine3 loss  21%  named  never MISS  suspected  never MISS  ALL-CLEARS 6  [11 none; 6 slow_worker machine3 cpu_contention confirmed restart_helps; 2 slow_worker machine3 cpu_contention]
  pauses               machine3 loss  78%  named  4.1 s ok    suspected  4.1 s ok    gain 2.03 for 4.44
  slow-card*           machine3 loss  -1%  mild, so not graded  [64 slow_link bandwidth; 7 slow_link latency; 3 none]
  healthy for 116 s: 0 confirmed, 4 leads or unknown, 1 counted as harm  [2 unexplained; 2 skew machine2 more_work]
visits-backlog-1
  more-input                    loss  -0%  harmless, so not graded  [19 none]
  hot-key                       loss  14%  mild, so not graded  [17 skew machine3 more_work confirmed; 1 none; 1 skew machine3 more_work]
  less-input                    loss   0%  harmless, so not graded  [19 none]
  slow-database                 loss  60%  named  8.4 s ok    suspected  8.4 s MISS  gain 1.97 for 2.51
  slow-card*           machine2 loss  63%  named  never MISS  suspected  never MISS  gain none for 3.21  UNCONFIRMED  paged  [72 slow_worker machine2 blocked confirmed; 1 slow_worker machine2 blocked; 1 slow_network machine2 packet_loss confirmed]
  healthy for 205 s: 0 confirmed, 0 leads or unknown, 0 counted as harm

                                                          result      goal
named rightly and for good in 10 s                        17 of 32    97%           missed
the first suspect is right for good in 3 s                12 of 32    95%           missed
lasting faults that are confirmed and page                4 of 6      95%           missed
seconds of advice to restart a healthy machine            3           none          missed
pages for a healthy job                                   2           none          missed
seconds of all-clear for a harmed job                     22          none          missed
of 1694 healthy seconds, with a confirmed finding         10.8%       under 0.5%    missed
of 1694 healthy seconds, with a lead or unknown           10.4%       under 5.0%    missed
a gain is given                                           15 of 23    80%           missed
the gain's error at the median                            25.3%       under 5.0%    missed
the gain's error at the 90th percentile                   117.8%      under 15.0%   missed
```

Before that, I tried the runner with one quota each on six programs (seed 0). Five were named in 0.4 to 3.0 s, and the sixth was mild. They are not counted above.

What the misses have in common:

- **One of six network faults that cost a fifth was named rightly,** in `leaders`. A slow card is `slow_worker` and `blocked` on the right machine in `visits` and in Spark, and names no host in DDP. Lost packets in DDP named the wrong host.
- **Failing checkpoints were missed** three times of three.
- **Three flat-out Flink jobs have nearly all the false findings:** asynchronous I/O, the windowed top-N, and RocksDB. The three paced Flink runs had 6 leads and nothing confirmed in 551 healthy seconds.
- **CPU faults outside those three jobs were named in under 3 s,** but for the two in `spark-kmeans`.
- A rival often costs a paced job or a Spark job less than a fifth, so such runs yield fewer graded faults.

## The gate's recordings

`bench/drills/record-for-gate` made four, with main's adapters after the Flink agent's new measures. I chose programs and faults that the first results suggested would be right in every window, so they guard against regressions and say nothing of the rate.
Payments, Leaders and the network faults should join them once they are answered rightly. The first recording of `spark-kmeans` had only `pauses`, which cost 12% and so was owed nothing; I changed its faults to `frozen` and `rival`.
The test first demanded that every fault be costly, and the rival in `visits` cost 19%. Before it landed I made that "at least one", as how hard a fault hits is no property of holdup.

## Three short runs of main, seed 2

Payments had main as it was just after the Flink agent's new measures, and the other two had main some twenty minutes later, with 35341eab, which places a harm by vital signs.

| run | fault | loss | named | healthy seconds |
|---|---|---|---|---|
| `payments:flat-out` | hot key | 45% | 10.2 s | of 89, 1 confirmed and 19 leads; before the new agent, 88 and 39 of 135 |
| | slow database | 44% | never, with 8 all-clears | |
| `visits:waves` | failing checkpoints | none | 1.0 s | of 71, none |
| | dearer records | just under 20% | not graded | |
| `features` | slow card | 70% | 3.0 s | of 57, none |
| | hot key | 43% | 6.1 s | |
