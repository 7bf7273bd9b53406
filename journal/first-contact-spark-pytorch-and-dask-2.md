# The rate at first contact, on six more Spark, PyTorch and Dask programs

I had not read the judge, the adapters' code or the journal's entries about them. I wrote six programs, drilled each to its end once, and fixed nothing. All answers are model-labelled.

**The build was bbf8fe33 throughout.** Each run had four quiet cores of a virtual machine whose other cores were busy, and was flat out. The seeds were 5821 and 5822. There was time for only four to six faults in a run. With 5821 the seed drew them (`--count 6`), and with 5822 I chose them before the run, to include each program's own.

| program | what it is | step | seed |
|---|---|---|---|
| `ocean` | Dask arrays, with a stencil over overlapping chunks, a rechunk and a Fourier transform. | 0.7 s | 5821 |
| `portfolios` | Dask futures, with nine valuations in flight and no barrier. | 0.7 s | 5821 |
| `encoder` | A transformer in three pipeline stages on a 1F1B schedule. | 0.4 s | 5821 |
| `speech` | A GRU under DDP and ZeRO, with clips of many lengths, a loader's worker, evaluations and saves. | 0.35 s | 5822 |
| `forecasts` | Spark 4.1, with an adaptive join, `applyInPandas` and a write of Parquet. | 2 s | 5822 |
| `parcels` | Spark 3.5 Structured Streaming, with a Python UDF, two stateful operators, a JDBC sink and the objective `latency=3s`. | 1.5 s | 5822 |

**Two more runs failed through my own mistakes,** and left no bundle, so I saw none of their answers. `speech` (5821) ended in its first fault, `frozen`: the shell that had started the drill exited, and torchrun got a SIGHUP, as the kernel sends to an orphaned process group with stopped members. `parcels` (5822) ended at its third fault, because my `database_stage` matched no stage's name. I corrected that pattern and ran the same seed again.

## Result

There were 32 injections. Six cost less than a fifth, so 26 were owed an answer. Seven of those were in the network, and five of the seven were named in time.

| | result | goal | |
|---|---|---|---|
| named rightly and for good in 10 s | 23 of 26 | 97% | missed |
| the first suspect is right and stays so, in 3 s | 24 of 26 | 95% | missed |
| lasting faults that are confirmed and page | 3 of 4 | 95% | missed as graded; the fourth rightly followed its objective |
| advice to restart a healthy machine | 0 s | none | met |
| pages for a healthy job | 0 | none | met, but few healthy spells were long enough to page |
| all-clears for a harmed job | 1 s | none | missed |
| of 895 healthy seconds, with a confirmed finding | 0 | under 0.5% | met |
| of those seconds, with a lead or `unknown` | 0.7% | under 5% | met |
| a gain is given | 22 of 24 | 80% | met |
| the gain's error at the median | 5.3% | 5% | missed |
| the gain's error at the 90th percentile | 11.7% | 15% | met |

## By fault

A star marks a lasting fault, and bold marks a miss.

| program | fault | loss | named | suspected | gain, and the true one |
|---|---|---|---|---|---|
| `ocean` | rival | 68% | 1.8 s | 0.8 s | 3.46, 3.09 |
| | slow-card | 63% | 2.0 s | 1.0 s | 2.82, 2.66 |
| | pauses | 66% | 2.5 s | 1.5 s | 2.92, 2.78 |
| | lost-packets | 43% | 2.1 s | 1.1 s | 1.67, 1.67 |
| | frozen | 97% | 7.6 s | 1.9 s | |
| | dearer-stencil* | 69% | 2.6 s | 0.6 s | 3.25, 3.24 |
| `portfolios` | weak-rival | 20% | 3.1 s | 1.1 s | 1.25, 1.28 |
| | rival | 26% | 1.9 s | 0.9 s | 1.40, 1.33 |
| | dearer-valuation | 49% | 1.6 s | 0.6 s | 2.01, 1.94 |
| | slow-card | 33% | 1.7 s | 1.7 s | 1.56, 1.47 |
| `encoder` | slow-card | 76% | **never** | **never** | none, 4.07 |
| | quota | 67% | 1.7 s | 0.7 s | 3.05, 2.99 |
| | pauses | 71% | 2.6 s | 1.8 s | 3.71, 3.62 |
| | rival | 72% | 2.4 s | 0.4 s | 3.58, 3.53 |
| | weak-rival* | 31% | 2.2 s | 1.2 s | 1.44, 1.48 |
| `speech` | slow-loader | 58% | 2.1 s | 2.1 s | 2.53, 2.39 |
| | quota | 66% | 1.8 s | 0.8 s | 3.05, 2.84 |
| | frozen | 98% | 7.4 s | 1.6 s | |
| | long-clips | 57% | **never** | 2.8 s | none, 2.38 |
| | lost-packets* | 80% | 4.7 s | 0.7 s | 5.27, 5.46 |
| `forecasts` | slow-card | 41% | **10.4 s** | **9.3 s** | 1.66, 1.88 |
| | dearer-model | 28% | 6.7 s | 2.7 s | 1.33, 1.43 |
| `parcels` | slow-card | 69% | 2.9 s | 2.0 s | 3.37, 3.25 |
| | slow-database | 66% | 5.2 s | 1.2 s | 3.05, 2.85 |
| | pauses | 59% | 2.9 s | 1.0 s | 2.26, 2.59 |
| | rival*, with **no page** | 57% | 2.4 s | 0.4 s | 2.32, 2.18 |

## The misses

- **`encoder`, a slow card on machine3 (1450).** For 18 s it said "The network of machine2 is slow", and advised checking that card. Machine2 is the middle stage, and the only machine that machine3 talks to. It stayed a lead, so a loss of 76% was never confirmed.
- **`speech`, longer clips on rank 0 (1451).** It confirmed `slow_worker` where `skew` is right: "its backward takes 2.6x longer per record than the other 2". The rank was right, and so was the advice to look at its input and not to restart. The input's shape is (batch, bins, frames), and the adapter's page admits that such input has the same records however long it is.
- **`forecasts`, a slow card on machine2 (1452).** The job's steps kept their pace for the fault's first 7 s, and the right verdict came 3 s after the first slow step began. The one all-clear is the window in which that step of 5.6 s began. The grader spreads a step's work evenly over it, and so sees a loss before the step is overdue. I count both as graded.
- **`parcels`, a lasting rival, was confirmed and did not page.** Its batches took 2.5 to 3.8 s against an objective of 3 s. The longest breach counted 44 s, and then six good seconds ended it, as the manual says. So holdup was right, and the grader, which knows nothing of objectives, is wrong to expect a page. No run has therefore shown a page by an objective. The job's first batches also breached it for 11 s, as the manual warns.

## What the sentences said

I read a verdict and its suspects from the second half of every fault, and `--show` around every miss. The measured losses agree with the programs' counts. Where a figure can be checked it is close: a quota of 33% was "throttled for 66% of the time", a stop of 0.64 s in every 0.85 s "stood still for 75% of the time", and 5% and 9% of lost packets were 4.7% and 10.2%. Both dearer Dask functions were traced to their lines, and the slow database to its address. These were wrong or unhelpful:

- **A suspect's rate of loss can be far too high (1453).** With 7% of packets lost in `portfolios`, one said "loses 89% of its packets", and with 5% lost in `ocean`, 18%. They seem to come from a few packets.
- **A second suspect contradicted itself** during a rival in `portfolios`: "The network of machine2 is slow. TCP's round trip is 1.6 ms to and from machine2, against 418 µs before and 5.1 ms between other hosts."
- **PySpark's stages have no useful names.** They are `stage parquet at <unknown>:0 #7` and `stage start at <unknown>:0 #3`, and a dearer pandas function "is at BasePythonRunner$ReaderInputStream.read". The patterns of `forecasts` therefore match all its stages, so I checked by hand that #7 is the one with the pandas function.
- In its first seconds `forecasts` had a lead of "only 3 tasks for 6 workers". It has three slots.
- Dask fuses the stencil of `ocean` into a task called `trim`, which the verdict names. The program has no such word, but the line of code was right.

## Faults that were too mild to grade

- `encoder`, lost packets (19%), was a confirmed `slow_link` between the right two machines. `portfolios`, a quota (16%), and `forecasts`, a lasting quota (19.5%), were confirmed rightly.
- `portfolios`, lasting lost packets (4%), went between `none`, `unknown` and a right lead, with a few seconds of a lead on a link of machine1.
- `forecasts`, a hot key (14%), was `none` throughout. Its first suspect had the right stage, but mostly as dearer records "on most machines", and not as skew.
- `parcels`, lost packets (17%), was mostly a right lead on the machine or one of its links, and `unknown` for 5 s.

## Limits

The sample is smaller than the goals ask for, which is 40 faults and two healthy hours. The healthy spells were the warm-up with the next 40 s, and about 20 s after each fault, so a needless page could hardly have shown. No program was paced, and no hot key cost a fifth. The recordings are named `PROGRAM-flat-out-SEED`, and are not in the repository.

## The causes, found afterwards

Once the result was recorded, I read the judge and the PyTorch adapter. I changed neither, so these causes come from the recorded events and from reading, and no fix has tested them.

**1450 comes from the round trip being one sample a second.** The library reads TCP's smoothed round trip once a window, and `tcp_trouble.cpp` takes the shorter of a pair's two ways. A pipeline sends in bursts, and a burst's last acknowledgement seems to be delayed: the healthy pair's ways read from 0.2 to 6 ms, and its time spent sending was either 0 or about 45 ms.

| window | machine1 and machine2 | machine2 and machine3 | machine3 to the peers |
|---|---|---|---|
| 1799571911 | 0.23 ms | 27 ms | 48 ms |
| 1799571912 | **1.18 ms** | **3.46 ms** | 33 ms |
| 1799571913 | 0.31 ms | 22 ms | 33 ms |

In the second window the healthy pair read high and the slow pair read low. Both were then in trouble, within a factor of eight, and they meet at machine2. From then on `TcpPlacer::place` kept that host because it was already accused, even in windows where its other pair was clear. Two measurements that the recording already has were steady. TCP was sending for 350 to 460 ms of each second on the slow pair, against under 60 ms on the other, for as many segments. And machine3's round trip to the peers was 22 to 48 ms, while the others' stayed at 2 to 4 ms. That names the right machine outright, but the peers' address is no host of the job, so it belongs to no pair. I would count each host's way to such a shared address as a pair.

**1451 comes from `_records_of`,** which takes the last of three dimensions for the features. `Conv1d` has them second, so the adapter counted batch times bins. Counting every element would follow the work in any layout, but it changes the unit of a job's learnt costs and of its `throughput` objective, so it needs an upgrade step.

**1453 comes from `lost_part` in `suspects/in_tcp.cpp`,** which divides one window's retransmissions by its segments once there are three. The verdict uses fading sums over several windows, which the suspect could share.
