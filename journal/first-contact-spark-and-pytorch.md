# The rate at first contact, on four new Spark, PyTorch and Dask programs

I had not read the judge or the adapters' recording code. I wrote four programs, drilled each once, and fixed nothing. All answers are model-labelled.

**The build was e96637a4 throughout.** Its reports have no top-level `suspects`, so the verdict stands for the first suspect. The result says nothing about later changes to the judge.

Each run was `bench/drills/run.py --seed 5902 --programs NAME`, with every fault that fits, on four quiet cores of a virtual machine whose other cores were busy. The hypervisor took at most 2.5% of a core during a fault.

| program | what it is | step |
|---|---|---|
| `language` | A language model under FSDP, with gradient accumulation, an evaluation and sharded checkpoints. | 1 s |
| `margins` | A Spark 3.5 SQL report with a star join, a distinct count and two window functions. | 2 to 3 s |
| `requests-log` | Spark 4.1 Structured Streaming from files, with state in RocksDB and input that rises and falls by 30%. | 3 s |
| `trips` | A Dask pipeline that reads Parquet, merges, aggregates and writes. | 1.7 s |

## Result

There were 30 injections. Two were harmless changes of input, and six cost less than a fifth, so 22 were owed an answer. The goals ask for 40 faults and two healthy hours, and this is 13 healthy minutes.

| | result | goal | |
|---|---|---|---|
| named rightly and for good in 10 s | 17 of 22 | 97% | missed |
| the first suspect is right and stays so, in 3 s | 14 of 22 | 95% | missed |
| lasting faults that are confirmed and page | 3 of 3 | 95% | too few to say; all were CPU rivals |
| advice to restart a healthy machine | 0 s | none | met |
| pages for a healthy job | 0 | none | met, but few healthy spells were long enough to page |
| all-clears for a harmed job | 2 s | none | missed |
| of 781 healthy seconds, with a confirmed finding | 0.3% | under 0.5% | met |
| of those seconds, with a lead or `unknown` | 4.4% | under 5% | met |
| a gain is given | 13 of 19 | 80% | missed |
| the gain's error at the median, and at the 90th percentile | 24%, and 39% | 5%, and 15% | missed |

Faults in a machine were named in 15 of 16, and **faults in the network in 2 of 6, with none of 4 on Spark and Dask.** Of the 13 gains, 10 were too low.

**These figures use a recount of `requests-log`.** Under spark-submit, the `print` in `kit/drill.py` writes a line and its newline apart, so other output came between them and 55 of 1,793 counts of offered input were lost. I split those lines in the log and graded the same bundle again. Its `slow-card` went from a loss of 19% to 20%, and so became a miss. As first graded, the totals were 17 of 21 named, 14 of 21 suspected, 0.2% and 4.1% of 829 healthy seconds, and 13 of 18 gains with errors of 24% and 44%. The kit is not yet mended, and `clicks` counts in the same way.

## By fault

A star marks a lasting fault, and bold marks a miss. With no `suspects`, one time serves for both marks.

| program | fault | loss | right for good after | named | suspected | gain, and the true one |
|---|---|---|---|---|---|---|
| `language` | pauses | 64% | 2.1 s | yes | yes | 2.16, 2.84 |
| | weak-rival | 24% | 3.2 s | yes | yes | 1.64, 1.36 |
| | lost-packets | 90% | 2.8 s | yes | yes | |
| | quota | 66% | 2.6 s | yes | yes | 1.56, 3.58 |
| | slow-card | 63% | 4.1 s | yes | **no** | 2.16, 2.84 |
| | frozen | 95% | 7.9 s | yes | **no** | |
| | rival* | 61% | 2.2 s | yes | yes | 1.92, 2.78 |
| `margins` | frozen | 86% | never | **no** | **no** | none, 7.14 |
| | slow-card | 73% | 16.4 s | **no** | **no** | 2.70, 3.24 |
| | pauses | 51% | 2.7 s | yes | yes | 1.50, 2.07 |
| | weak-rival | 30% | 4.1 s | yes | yes | 1.23, 1.47 |
| | lost-packets | 29% | 16.0 s | **no** | **no** | 1.81, 1.80 |
| | quota | 67% | 3.3 s | yes | yes | 1.94, 2.90 |
| | rival* | 61% | 1.8 s | yes | yes | 1.93, 2.60 |
| `requests-log` | frozen | 88% | 7.4 s | yes | yes | none, 8.77 |
| | quota | 68% | 4.1 s | yes | yes | 3.69, 2.65 |
| | slow-card | 20% | never | **no** | **no** | none, 1.26 |
| `trips` | slow-card | 85% | 16.7 s | **no** | **no** | none, 5.62 |
| | pauses | 35% | 2.7 s | yes | yes | none, 1.40 |
| | frozen | 91% | 7.5 s | yes | **no** | |
| | rival | 39% | 2.0 s | yes | yes | 1.40, 1.62 |
| | weak-rival* | 20% | 2.6 s | yes | yes | none, 1.29 |

## What the wrong reports said

Seconds count from a recording's first window.

**Faults that were owed an answer**

- `margins`, frozen machine2. It said `silent_worker` rightly for 15 s. At 131 to 135 it changed to `slow_dependency`, confirmed from 133, with the host machine3: "The job is held up by shuffle fetch from or to executor-1 ... The events do not show whether that is a fault or another phase of the job."
- `margins`, slow card on machine2. After 6 s of `none` and `unknown`, it went back and forth between `slow_network` and, at 172 to 174 and 179, `slow_worker` with the cause `blocked`: "takes 17x longer per record than elsewhere. It is in ShuffleBlockFetcherIterator.next." The machine was right. **Its figures were impossible:** at 175, "TCP loses 5768.7% of its packets into machine2, against 26.1% before and 12.3% between other hosts", although no loss was injected between the others.
- `margins`, 7% of machine1's packets lost. It said `none` for 14 s, in most of which the job's own counts showed little loss. At 313, with the pace halved, it said "No one thing holds the job up: it is at the limit of its wait for shuffle fetch from or to executor-1 stage". At 314 it blamed the wrong end: "Transfers with executor-1 on machine2 are slow". Then it was right.
- `requests-log`, slow card on machine1. It said `slow_network` for 3 s, and then from 405 a confirmed `slow_worker` there, `blocked` in `awaitResultNoSparkExceptionConversion`. The card had 1 Mbit/s, which holdup's events share.
- `trips`, slow card on machine3. It was right from 72, but said `starved` on the host `vm`, which has the scheduler, at 80 to 82, and confirmed that at 82.
- Every frozen machine was named in its first or second window, but reports then arrive 6.1 to 6.3 s late. So a frozen machine cannot meet the 3 s goal unless the job's steps are long.

**Healthy seconds**

- `requests-log` has 23 of the 36 wrong seconds. Sixteen were a lead of `slow_worker` on the driver, with `cpu_contention`, and 12 of those came while the input was halved: "its driver: program is kept from running for 33% of its time, against 1% elsewhere". The driver does share its core with the peers and the program's shipper, but the job kept up. At 155 and 156 it confirmed `slow_operator`: "driver: program ... takes 1.7x longer per run than it used to", with a throughput of 0 between two triggers.
- `language` had 6 s of `unknown`, such as "The job's throughput is 47% of its usual", mostly next to evaluations. Its first evaluation was a lead for 2 s: "The evaluation stage is the limit ... it is new to the job." Later ones were a standing "burst of work". The manual says that an evaluation is planned work with no finding, so it seems that this FSDP model's was not recognised as such.
- `margins` had 3 s of `unexplained` and `unknown` while it wrote its tables. `trips` had a lead of `slow_network` on machine3 for 2 s, 14 s after that machine's card was restored.

**Not graded**

- The mild `slow-tokenizer` (13%) in `language`, `quota` (11%) in `trips`, and `rival` (8%) and `pauses` (none) in `requests-log` were all named rightly. The last two advised a restart of the victim while the job kept up.
- With 5% of machine2's packets lost, `trips` (4%) said `slow_link` from machine3 to machine2, and then `slow_network` on machine2. With 10% lost for 75 s, `requests-log` (1%) said `none` for 65 s, and blamed the driver for 5 s.
- As `requests-log` caught up after its frozen machine, it said at 183 that a stage "has only 2 tasks for 6 workers", and advised more partitions. The job has three slots.
- After a fault had ended, the verdict stayed on its machine for up to 9 s, at times with a new cause. Four seconds after the quota in `margins`, it advised moving that executor, which "waited for a core for 9% of the time".

## Limits

No program had a hot key or a slow database. `requests-log` has so much slack that three of its six faults were mild, and its lasting fault was one of them. The recordings are named `PROGRAM-LOAD-5902`, with the recount as `requests-log-paced-5902-recounted`, and are not in the repository.
