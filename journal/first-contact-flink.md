# The rate at first contact, on four new Flink programs

I had read neither the judge nor the agent. I wrote four programs, drilled them, and fixed nothing. All answers are model-labelled.

**The build was 3da27aab throughout.** It is older than the judge's new measures of health (8c1b5458), the measurements of TCP (8a323c26) and `suspects`, so the verdict stands for the first suspect. This result says nothing about those changes.

## Result

There were 26 injections. Two were harmless changes of input, and seven cost less than a fifth, so 17 were owed an answer. That is short of the 20 that I aimed for, and the goals ask for 40 faults and two healthy hours.

| | result | goal | |
|---|---|---|---|
| named rightly and for good in 10 s | 14 of 17 | 97% | missed |
| the first suspect is right and stays so, in 3 s | 9 of 17 | 95% | missed |
| lasting faults that are confirmed and page | 1 of 1 | 95% | too few to say |
| advice to restart a healthy machine | 6 s | none | missed |
| pages for a healthy job | 1 | none | missed |
| all-clears for a harmed job | 0 s | none | met |
| of 745 healthy seconds, with a confirmed finding | 21.1% | under 0.5% | missed |
| of those seconds, with a lead or `unknown` | 2.0% | under 5% | met |
| a gain is given | 11 of 13 | 80% | met |
| the gain's error at the median, and at the 90th percentile | 34%, and 464% | 5%, and 15% | missed |

One program, `meters`, has 150 of the 157 wrongly confirmed seconds, and the page. The other three have 7 in 583 s, or 1.2%. No fault in a machine was ever confirmed on another machine.

## The programs

| program | Flink | load | what it does |
|---|---|---|---|
| `revenue` | 2.2.0 | paced | SQL, with a blocking look-up join in PostgreSQL and a distinct count in mini-batches |
| `attribution` | 2.2.0 | waves | two streams, an interval join and a window |
| `sessions` | 1.20.1 | a starting backlog | deduplication in RocksDB, sessions by timers, and batched inserts into PostgreSQL |
| `meters` | 2.2.0 | flat out | outliers, with asynchronous state in ForSt and few results |

Each ran once, with `bench/drills/run.py --seed 59 --programs NAME --faults ...` and the faults below, on four cores of a virtual machine whose other cores were busy. The hypervisor took at most 5% of a core in any fault. For lack of time, `meters` also had `--lasting 0 --calm 15 --healthy 30`.

To choose the rates, I first ran each program flat out for about 40 s with no fault, on release 0.5.0, and saw those verdicts. That release called the healthy `meters` a slow link.

**One run was lost.** `meters` first had unaligned checkpoints. When their disk filled, Flink itself ended a TaskManager with a fatal error in `ChannelStateWriterImpl`, and the drill kept no bundle. I saw none of its verdicts. I made the checkpoints aligned, and ran the same faults with the same seed.

## By fault

A star marks a lasting fault. Times in bold miss their goal.

| program | fault | loss | named | suspected | gain, and the true one |
|---|---|---|---|---|---|
| `revenue` | `quota` | 26% | 1.9 s | 1.9 s | none, 1.35 |
| | `dropped-index` | 95% | **never** | **never** | |
| | `frozen` | 90% | **20.4 s** | **20.4 s** | |
| | `slow-database`* | 70% | 2.4 s | 2.4 s | 2.45, 3.21 |
| `attribution` | `long-headers` | 34% | 4.0 s | **4.0 s** | none, 1.55 |
| | `slow-card` | 61% | 2.6 s | 2.6 s | 2.77, 2.61 |
| | `frozen` | 100% | 7.1 s | **7.1 s** | |
| `sessions` | `pauses` | 38% | 2.1 s | 2.1 s | 1.31, 1.98 |
| | `quota` | 60% | 1.6 s | 1.6 s | 2.52, 3.03 |
| | `rival` | 41% | 1.5 s | 1.5 s | 1.54, 2.07 |
| | `slow-database` | 38% | 7.2 s | **7.2 s** | 1.40, 1.35 |
| `meters` | `hot-key` | 66% | 3.2 s | **3.2 s** | 4.88, 3.10 |
| | `rival` | 81% | 1.6 s | 1.6 s | 21.67, 5.49 |
| | `pauses` | 77% | 1.2 s | 1.2 s | 23.58, 4.18 |
| | `quota` | 61% | 0.4 s | 0.4 s | 7.82, 2.48 |
| | `slow-card` | 51% | 3.1 s | **3.1 s** | 20.41, 2.07 |
| | `failing-checkpoints` | 2% | **never** | **never** | |

These were not graded:

| program | fault | loss | what holdup mostly said |
|---|---|---|---|
| `revenue` | `rival`, `pauses` | 0%, 3% | the right machine and cause |
| `attribution` | `rival`, `quota`* | 10%, 10% | the right machine and cause |
| `sessions` | `lost-packets` | 0% | the right machine and cause |
| `sessions` | `slow-trigger`* | 14% | the right stage, `blocked` |
| `meters` | `lost-packets` | just under 20% | wrongly, `slow_operator` on `detect` |
| `revenue`, `attribution` | `less-input`, `more-input` | none | rightly, `none` throughout |

## What the wrong reports said

Windows are given by their last four digits.

**A healthy job paged** (`meters`, from 1877 on). "The detect stage is the limit, on 91% of the critical path: it takes 1.5x its usual time for each of the job's results", confirmed, with throughput at 8% of usual and a gain of 11. The job had in fact gone from 18,000 records a second to 58,000. My guess is that the usual was learnt from the rows that came out: every upload raises an alert while a meter's history is empty, and few do afterwards. The same finding stood through all of `failing-checkpoints`, and the wrong throughput would also explain this program's gains. It was still the verdict in the first window of `hot-key` and of `slow-card`. The hot key was then placed in an operator called `state backend`, which the program does not have.

**A dropped index was `slow_operator`** (`revenue`, 0626 to 0643). The stage "takes 57x longer per record than it used to. It is at holdup.jobs.Revenue$Customer.lookup(Revenue.java:58), waiting for 192.0.2.13:5432." An engineer would find the database from that. I had written `slow_dependency` as the only right kind, so it is a miss. The drills' own `slow-database` also accepts this answer, and by that rule the first row would be 15 of 17. The descriptions keep the answers as they were written, here and for `slow-trigger`.

**A frozen machine was let go** (`revenue`, 0696). After 13 right windows, one said "No one thing accounts for it. Its time goes to messages in flight (100%)" and "Restart nothing on this evidence". The right machine then came back as a lead. In `attribution` every window was right, but the first arrived after 7 s.

**A slow database was first three slow workers** (`sessions`, 1698 to 1700), on machines 2, 1 and 2. The first said that the writer is "waiting for 192.0.2.13:5432", and then advised: "Take a thread dump of tm-2 on machine2: it is on a core, in a loop or on one record."

**Dearer records were first `unexplained`** (`attribution`, 1083 and 1084): "Give it more workers, or less input."

**Restarts were advised after the fault had ended.** All six windows name the machine that had just recovered. Four follow the freeze in `attribution` (1206 to 1209), beside `Health: fine`, with a cause that changes between `garbage_collection` and `cpu_contention`: it "is kept from running for 78% of its time, against 69% elsewhere". The others follow a rival (`revenue`, 0604, and `sessions`, 1673).

**Healthy seconds had findings.** In `revenue` (0525 to 0533), the look-up "takes 2.1x longer per record than it used to", confirmed, while the job kept up. In `sessions` (1725), a confirmed finding says "Only its latency has grown", beside a latency of 0.37 times the usual. In `attribution` (1230 to 1233), a trough of the input was `slower`, with leads on garbage collection.

## What the marks do not count

- **Catching up is called harm.** While `revenue` and `sessions` worked off a backlog at 1.3 to 3.8 times their usual rate, they were `slower`, with a confirmed `slow_operator`.
- **The throughput of a join is far off.** `attribution` was at 0.2 to 0.4 of its usual while it did nine tenths of its input in a trough, and at about 2 while it lost a third at a crest. Its input varies by only 40%, but its matches grow with the square of that.
- **The advice changes within one fault.** With a real rival on its core (`revenue`, 0590 to 0599), tm-3 went back and forth between advice to restart and "its own threads most likely compete. A restart will not help."

## For the next attempt

Half of the flat-out rate leaves a paced job so much room that 6 of its 17 faults were mild, among them two of the three lasting ones. Use about two thirds, or more runs that are flat out.

## The same recordings under the new measures

`bench/drills/run.py --grade` with f7a2ee40. This is no longer first contact, as the judge's authors had heard what went wrong. Pages and delays are still those of the live runs.

| mark | at first contact | regraded |
|---|---|---|
| named for good in 10 s | 14 of 17 | 14 of 17 |
| first suspect in 3 s | 9 of 17 | 9 of 17 |
| seconds of advice to restart a healthy machine | 6 | 2 |
| healthy seconds confirmed; with a lead or `unknown` | 21.1%; 2.0% | 0.0%; 0.1% |
| gain given; its error at the median and the 90th percentile | 11 of 13; 34%, 464% | 13 of 13; 6.7%, 23% |

The misses moved. The failing checkpoints of `meters` are now named in 0.6 s, and the long headers of `attribution` no longer stay named.
