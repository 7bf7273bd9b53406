# Measurements that the manual of 0.5.0 carried

These runs were in the manual until it was [written afresh](the-manual.md). They are single runs of earlier engines, so they no longer stand as current figures. The text is as it was.

## Flink

`bench/flink/verdicts.py` injects faults into live jobs on two TaskManagers, for 20 s each. The jobs are a fraud-scoring job of 20 subtasks and two SQL jobs. Each fault ran once or twice, with engine 5, on three cores of a very busy machine.
Times run from the onset to the arrival of the first right report.

| fault | verdict | after | right windows |
|---|---|---|---|
| none | `none` | | all 273 |
| one subtask 4 times slower | `slow_worker` | 2.0 to 2.9 s | 55 of 60 |
| 60% of records with one key | `skew` | 1.8 to 3.9 s | 72 of 80 |
| the same through a lost TaskManager and two rescales | `skew`, on the new owner | 1.8 to 2.7 s from running again | 60 of 67 |
| 100 ms from one TaskManager to the other | `slow_link` between the hosts | 1.9 s | 19 of 20 |
| a TaskManager frozen | `silent_worker`, naming it | 6.9 s | 19 of 20 |
| a TaskManager killed | `silent_worker`, naming it | 2.2 s | one or two, before the restart |

`bench/flink/soak.py` runs four healthy jobs for twenty minutes. On four quiet cores, none of 4,900 reports had a finding. On a crowded host, 7 advised a restart.

## Spark

`bench/spark/run.py verdicts --seconds 13` injects faults into Spark 4.1.2, standalone, with three executors on a core each. The driver, the master and
three peers shared a fourth core of a busy machine. Each fault ran once. A window is owed from 3 s after the onset, or two steps and 2 s
if that is longer. The programs are an SQL query, Structured Streaming, PySpark RDDs, and Spark's `pi.py`, `kmeans.py` and `pagerank.py`.

| CPU rival | pauses | lost executor | hot key | slow input | slow link | slow driver |
|---|---|---|---|---|---|---|
| **46 of 49** | 34 of 34 | **11 of 14** | 30 of 30 | **24 of 25** | **12 of 15** | **7 of 8** |

So **94%** of the owed windows were right, where the goal is 95%. For **26 of the 36** faults the answer came in time and stayed right. No executor without a fault was told
to restart, but in three cases that advice outlasted the fault by up to 7 s.

`bench/spark/run.py soak` runs a job that works and rests by turns for twenty minutes, under dynamic allocation. It had 33 executors, every graded report was complete, and nothing paged.
Three of 1,171 windows had a confirmed finding, in its first half minute.

## PyTorch

These are of PyTorch 2.13 with Gloo, on a busy machine.

`bench/torch/verdicts.py` injects real faults; it needs root. It ran once on each of ten jobs of three ranks. Six are shapes of `adapters/torch/train.py`. The others are
nanoGPT, PyTorch's FSDP2 example, and jobs of Hugging Face's Trainer and of Lightning. A window is owed from 3 s after the onset.

| fault | owed windows that were right | the lasting answer came after |
|---|---|---|
| rivals for a core | 105 of 105 | 1.4 to 2.6 s |
| pauses | 72 of 72 | 0.8 to 2.8 s |
| longer input | **41 of 45** | 1.8 to **6.4 s** |
| a slow loader | 24 of 24 | 1.8 to 2.6 s |
| a slow link | **84 of 93**; the job with the misses lost only a seventh of its speed | 2.4 to 2.7 s in the two live runs |
| a rank that hangs | 45 of 45 | 0.7 to 1.7 s |
| a rank in the wrong collective | **9 of 21**; in the misses all three were in different ones | 1.4 s, or never |
| a killed rank | 60 of 60 | **6.8 to 7.7 s** |

Of the 327 healthy windows between the faults, 24 had a confirmed finding and **one advised a restart**. Twenty healthy minutes of a DDP job of two ranks, with evaluations
and checkpoints, sent no page and advised no restart. There 39 of 1,197 windows had a confirmed finding, and the longest harm was 24 s.

## MPI

`bench/mpi/verdicts.py` injects rivals for a core, a slow link and a freeze; it needs root. `bench/mpi/soak.py lammps` or `hpcc` runs twenty healthy minutes, and then gives a rank three rivals.
These are one run each. The runs of two ranks shared their cores with other work at times.

| job | healthy windows with a finding | restart advised | longest harm (60 s pages) | rivals named after |
|---|---|---|---|---|
| `hpcc`, four ranks | 76 of 1,199, and 58 `unknown` | never | 18 s | 2.5 s |
| `hpcc`, two ranks | 128 of 1,199, and 248 `unknown` | in 23 windows, for waits for a core | 26 s | 3.7 s |
| LAMMPS, four ranks | 77 of 1,199 | never | 33 s | 3.3 s |
| LAMMPS, two ranks | 241 of 1,200 | never | **138 s**, in which it lost up to a third of its steps | 2.2 s |

## Random jobs, by grammar

| jobs | new faults | named in 10 s | confirmed in 10 s |
|---|---|---|---|
| Plain | 1,487 | 98.4% | 93.4% |
| Crowds | 318 | 97.2% | 90.3% |
| Tasks | 182 | 95.1% | 86.3% |
| Rescales | 98 | 99.0% | 94.9% |
| Faults that last for minutes | 53 | 98.1% | 96.2% |

Of the 197 faults that are not confirmed in time, 79 are dead links and cuts. Those stay leads unless a wait names the lost message, which the simulated streams and servers cannot do.
A fault from the start is confirmed only by a measured cause in its machine. The latency that outputs tell is the simulator's exact figure, which flatters the judge.

On 400 random jobs that rescale, 96.3% of the owed windows were right, and there were 2.4 false spells in a healthy hour, half of them confirmed. The command is `accuracy --random 400 --first-seed 63000000 --rescale --tell 50 --elastic`.

## Recordings

There are 96: real faults in Flink, MPI, Spark, Dask and PyTorch jobs, situations rebuilt from public bug reports, and two training jobs converted from [ByteDance-Seed/StragglerAnalysis](https://github.com/ByteDance-Seed/StragglerAnalysis) (Apache-2.0).
The judge was developed against these, so they flatter it. They are not all in this repository. Their answers are model-labelled.

Of 2,707 owed windows, 2,701 are right and 2 wrong, and none is a false `none`. One training job has 1,058 of those windows. Of 1,684 healthy windows, 89 have a finding or are `unknown`. 72 of those are in one Dask recording, whose earlier adapter missed a running task.

Virtual cores really differ, by 1.1 to 1.8 times for seconds or minutes, and a rank on a slow one can be named although no fault was injected.

Of ten situations that were rebuilt from public reports, the judge passed six at the first try.

## Segments

`build/codec_bench` cuts, checks and decodes workers that record 150,000 events a second, 48% of them messages: all to
all, with Zipf keys and a day's worth of seqs. These are medians for each event, on one 2.6 GHz core of a busy machine.

| workers | times kept to | bytes | add singly, and encode | verify | decode whole |
|---|---|---|---|---|---|
| 400 | 1 µs, as live | 2.51 | 16 ns | 0.1 ns | 7.5 ns |
| 400 | 1 ns | 3.74 | 17 ns | 0.1 ns | 7.7 ns |
| 1,000 | 1 µs, as live | 2.85 | 18 ns | 0.1 ns | 7.8 ns |
| 1,000 | 1 ns | 4.09 | 18 ns | 0.1 ns | 7.9 ns |

## Importers

`bench/imports/run.py` times both. These are three runs each, on two cores of a busy machine. Files under a megabyte take under 0.1 s.

| plain files | the summary | `--json` |
|---|---|---|
| a Spark log of 25 hours, mostly idle: 89 MB, 32,400 tasks on 3 slots | 0.13 to 0.17 s, 20 MiB | 20 to 28 s, 33 MiB |
| profiles of 4 ranks and 1,500 steps: 148 MB | 0.30 to 0.52 s, 39 MiB | 0.68 to 0.76 s, 42 MiB |

## The page

These are from a busy machine. Times are medians, with the worst in brackets.

| `bench/views/run.py day`: a day of 1,000-worker reports (1.6 GiB), with an incident every 30 s | |
|---|---|
| `holdup why` | 30 ms (45) |
| `holdup why --last 24h` | 52 ms (65) |
| the page, from navigation until all is drawn, with the whole day | 338 ms (366) |
| after a restart, until incidents and timelines answer | 0.2 s |
| the same if the peer's index was lost; `why` answers meanwhile | about 8 s |
| `holdup reports --last 1h` | 0.9 s |

Fifty open pages on one peer do not measurably delay the reports of a 1,000-worker job (`run.py pages`). Over a link of 700 kbit/s with a 100 ms round trip, its page names the culprit after 1.3 s, and has the whole verdict after 1.8 s (`run.py slow`).
