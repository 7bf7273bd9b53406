# First contact with five more Flink programs

The programs' author had read the manual and the drills' harness, and neither the analysis nor the journal's entries on verdicts. Every graded run used one build of **2d9fb10b**. Nothing in the product, the harness or the grader was changed. All answers are model-labelled.

| program | Flink | load | what is new in it |
|---|---|---|---|
| `turbines` | 2.2.0 | waves | A union of two topics, two shuffles, a window, and a file sink that commits at checkpoints. |
| `bookings` | 2.2.0 | flat out | SQL: a regular join of two updating tables, with retractions, a TTL and two sinks. It has 30 workers on three cores. |
| `ledger` | 1.20.1 | backlog | Map state and event-time timers in RocksDB, with incremental checkpoints, and two JDBC writers that commit at checkpoints. |
| `trends` | 1.20.1 | flat out | SQL: a table function, a hopping window and a top-N over unevenly popular tags, on two slots a machine. |
| `offers` | 1.20.1 | paced | No chaining and no keys, with ordered asynchronous calls to Redis. |

## The result

Of 34 injections, 23 were owed an answer: 20 cost a fifth or more, and 3 were failing checkpoints. There were 16 healthy minutes, where the goal asks for two hours.

| mark | result | goal |
|---|---|---|
| named rightly and for good in 10 s | **21 of 23** | 97% |
| the first suspect is right for good in 3 s | 22 of 23 | 95% |
| lasting faults that are confirmed and page | 4 of 4 | 95% |
| advice to restart a healthy machine; pages for a healthy job; all-clears for a harmed one | 0 s; 0; 0 s | none |
| of 978 healthy seconds, with a confirmed finding | **0.7%** | under 0.5% |
| with a lead or `unknown` | **7.3%** | under 5% |
| a gain is given | 15 of 15 | 80% |
| its error at the median and the 90th percentile | **9.1%** and **53.5%** | 5% and 15% |

## The runs

The five first runs had `--healthy 30` and otherwise the defaults. The sixth is the gate's recording. The seventh was added to get more costly faults, with `--healthy 20 --calm 15 --lasting 0`. No run was repeated or left out. A star marks a lasting fault.

```
turbines-waves-31771
  less-input                    loss  -0%  harmless, so not graded  [19 none]
  frozen               machine1 loss 100%  named  7.2 s ok    suspected  1.5 s ok
  hot-key                       loss  -3%  mild, so not graded  [10 slow_link machine1 confirmed; 2 skew machine3 more_work; 2 skew machine3 more_work confirmed]
  finer-spectrum                loss  35%  named  3.0 s ok    suspected  1.0 s ok    gain 1.49 for 1.36
  lost-packets         machine3 loss  -0%  mild, so not graded  [11 slow_network machine3 packet_loss; 8 none]
  rival*               machine1 loss  62%  named  1.5 s ok    suspected  0.5 s ok    gain 2.88 for 2.94  confirmed  paged
  healthy for 181 s: 0 confirmed, 0 leads or unknown, 0 counted as harm
bookings-flat-out-31772
  lost-packets         machine3 loss -15%  mild, so not graded  [19 unknown]
  slow-card            machine3 loss  74%  named 10.1 s MISS  suspected  0.9 s ok    gain 3.79 for 4.81  [13 slow_network machine3 packet_loss confirmed; 4 slow_network machine3 packet_loss; 1 slow_network machine3]
  weak-rival           machine3 loss  53%  named  1.8 s ok    suspected  0.8 s ok    gain 2.50 for 2.28
  pauses               machine2 loss  83%  named  2.5 s ok    suspected  1.3 s ok    gain 3.88 for 8.33
  quota                machine3 loss  57%  named  2.3 s ok    suspected  0.3 s ok    gain 2.81 for 2.34
  failing-checkpoints*          loss  -5%  named 12.6 s MISS  suspected 14.6 s MISS  confirmed  paged  [61 slow_dependency checkpoint storage blocked confirmed; 7 slow_worker machine2; 3 slow_dependency checkpoint storage blocked]
  healthy for 174 s: 0 confirmed, 7 leads or unknown, 3 counted as harm  [3 unknown; 2 slow_operator Join[10] -> Calc[11]; 2 slow_worker machine3 garbage_collection]
ledger-backlog-31773
  slow-database                 loss  35%  named  2.3 s ok    suspected  0.3 s ok    gain 4.40 for 2.51
  failing-checkpoints           loss  -0%  named  2.7 s ok    suspected  3.7 s ok
  quota                machine2 loss  48%  named  2.0 s ok    suspected  1.1 s ok    gain 1.96 for 1.98
  pauses               machine2 loss   0%  mild, so not graded  [16 slow_worker machine2 paused confirmed restart_helps; 2 slow_worker machine2 paused; 1 none]
  slow-card*           machine1 loss  56%  named  2.9 s ok    suspected  2.2 s ok    gain 2.99 for 2.74  confirmed  paged
  healthy for 138 s: 0 confirmed, 3 leads or unknown, 1 counted as harm  [3 slow_worker machine3 cpu_contention]
trends-flat-out-31774
  lost-packets         machine3 loss  -1%  mild, so not graded  [13 slow_network machine3 packet_loss; 4 slow_network machine3 packet_loss standing; 2 unknown]
  longer-posts                  loss  49%  named  0.8 s ok    suspected  0.8 s ok    gain 1.92 for 1.95
  frozen               machine2 loss 100%  named  7.3 s ok    suspected  1.6 s ok
  quota                machine2 loss  13%  mild, so not graded  [14 slow_worker machine2 cpu_quota confirmed; 5 slow_worker machine2 cpu_quota]
  rival*               machine2 loss  20%  mild, so not graded  [70 slow_worker machine2 cpu_contention confirmed restart_helps; 3 slow_worker machine2 cpu_contention; 1 slow_operator Source: posts -> posts[1] -> Cal standing]
  healthy for 137 s: 0 confirmed, 6 leads or unknown, 6 counted as harm  [6 slow_operator Source: posts -> posts[1] -> Cal more_work]
offers-paced-31775
  more-input                    loss  -0%  harmless, so not graded  [8 unknown; 7 slow_operator choose more_work confirmed; 4 none]
  quota                machine3 loss  15%  mild, so not graded  [15 slow_worker machine3 cpu_quota confirmed; 3 slow_worker machine3 cpu_quota; 1 unknown]
  pauses               machine3 loss  14%  mild, so not graded  [16 slow_worker machine3 paused confirmed restart_helps; 1 none; 1 slow_worker machine3 paused]
  slow-database                 loss  37%  named  2.1 s ok    suspected  1.1 s ok    gain 1.56 for 1.58
  rival                machine3 loss  20%  named  2.0 s ok    suspected  1.0 s ok    gain 1.26 for 1.25
  larger-catalogue*             loss  58%  named  2.0 s ok    suspected  1.0 s ok    gain 2.36 for 2.33  confirmed  paged
  healthy for 187 s: 7 confirmed, 20 leads or unknown, 14 counted as harm  [11 unknown; 7 slow_operator choose more_work confirmed; 4 slow_network]
ledger-backlog-31776
  quota                machine1 loss  39%  named  3.3 s ok    suspected  1.3 s ok    gain 1.73 for 1.67
  failing-checkpoints           loss  -0%  named  2.0 s ok    suspected  4.0 s ok
  frozen               machine3 loss 100%  named  7.2 s ok    suspected  1.4 s ok
  healthy for 61 s: 0 confirmed, 0 leads or unknown, 0 counted as harm
bookings-flat-out-31777
  quota                machine1 loss  59%  named  3.5 s ok    suspected  1.1 s ok    gain 1.84 for 3.21
  rival                machine3 loss  95%  named  2.4 s ok    suspected  1.4 s ok
  frozen               machine1 loss 100%  named  7.1 s ok    suspected  2.5 s ok
  healthy for 100 s: 0 confirmed, 35 leads or unknown, 2 counted as harm  [8 slow_worker machine2 standing; 8 slow_worker machine2; 5 slow_worker machine2 garbage_collection]
```

**The cores were quiet.** Each second, a sampler added up the CPU time of threads that were free to run on other cores too, and had last run on the drill's. It was at most 0.4% of a machine's core over a run, and 0.08 s in the worst second. On the peers' core it was at most 1.5%, but 4.2% in the seventh run, with 0.91 s in the worst second. The hypervisor took 0.1% of a core in most runs, 0.6% in `offers` and 1.6% in `trends`. The other cores were overloaded throughout, so caches and memory were not quiet. The sampler undercounts a little where a thread's id is reused.

## The misses

**1501. A slow card is called a deadlock for a second** (`bookings`, seed 31772, window 1799582312). machine3's card carried 4.2 of its usual 8.1 Mbit/s, which cost 74%. The verdict was rightly `slow_network` there from the first whole window, and had just been confirmed. Then one window with no records said "The job is deadlocked: Source: amendments … (3/3), GroupAggregate[3] -> Calc[4] (2/3) have waited on one another for 800 ms". There was no deadlock, and that report's only suspect was machine3's network. The answer was thus right for good only at 10.1 s.

**1502. A weak lead on a healthy worker displaces failing checkpoints** (the same run, windows 1799582493 to 1799582500). The checkpoints' disk was full, and throughput was untouched. The first failure was rightly `slow_dependency` on `checkpoint storage`. For the next 8 s the verdict was `slow_worker` on machine2, whose aggregate "takes 1.4x longer per record than the other 2". Health was `fine` in five of those seconds, beside `failed_checkpoints` of 1 where it was looked at. The failed checkpoint was only the fourth or second suspect in the two reports that were read. It was named for good at 12.6 s and suspected at 14.6 s, where 12 s are allowed. It did page.

**1503. More input is a confirmed finding in a job that keeps up** (`offers`, seed 31775, windows 1799583443 to 1799583462). Input rose by 40%, and the job stayed under 0.3 s behind. holdup said `slower` and `unknown` for 7 s, and then for 7 s a confirmed `slow_operator`: "The choose stage gets 5378 records a second, against 4029 before". The job was at about four fifths of its capacity, and its latency was five times its usual in the report that was read, so the statement is true. But more input at the same cost should be no fault.

**1430 remains as leads** (the same run). For up to three seconds after each of three faults, the healthy job had a `slow_network` lead, on round trips of 1.2 to 5.6 ms.

**The gain** is good for the DataStream jobs' CPU faults, and poor elsewhere. In `bookings` it was off by 10 to 53% in its five faults that have one, in both directions. That job is counted at its source, whose reads swing by a factor of two from second to second, so some of the error may be the yardstick's. For `ledger`'s slow database it was 4.40 for 2.51. There the job is counted before the sink, and Flink's buffers hid the loss from that count for 12 s, so holdup may be the nearer of the two.

**1507. A healthy machine is a lead for half a minute** (`bookings`, seed 31777, windows 1799584020 to 1799584068). In 34 healthy seconds, 21 of them in the warm-up, machine2 was `slow_worker`. At first it was `standing`, and its cause kept changing among none, `cpu_contention`, `garbage_collection` and `blocked`. Health was `fine` in all but two. No fault had been injected yet. Its subtasks may really have been slower, as a JVM that compiles later is, and that was not checked. This run gives half of all the leads.

**1506. A job that gains on its backlog is "falling behind"** (`ledger`, seed 31776, window 1799583942). In the second window after a frozen machine woke, holdup said that "its backlog grows by 114958 records a second, while it reads 249873". It shrank by 144,000 in that second. So 1431 is not wholly fixed. The grader does not count that second, but the gate's test of it fails on this recording. The recording was kept, and that case is a strict expected failure.

## Wrong answers that the grader does not count

**1500. A hot key is a confirmed slow link between the two other machines** (`turbines`, seed 31771, windows 1799581911 to 1799581926). One turbine sent 90% of the bursts, which went to machine3. holdup said `skew` there, and confirmed it. Then for 16 s, 14 of them confirmed, it said `slow_link`: "TCP's round trip is 5.1 ms between machine1 and machine2, against 1.8 ms before". No link had a fault, and the hot subtask was the second suspect. The job fell 10,700 records behind, and caught up as its wave of input ebbed. So its loss over the whole fault is nil, and the fault is listed as mild. **To a user this is the worst answer of these runs.**

**1504. A flat-out job's start is a confirmed loss** (a trial of `offers`, flat out, seed 100, with the earlier build of 20ad7ddc, on quiet cores and with 12 s of warm-up). From its seventh second holdup said that throughput was 18 to 38% of the usual, and blamed `choose`, confirmed for 16 s. The job's own count only rose in that time, from 3,700 to 6,700 records a second. The likely cause is that the usual was learnt while the source filled Flink's buffers with tiny records. That was not checked.

**1505. A new fault is called standing** (`trends`, seed 31774, about window 1799583074). Packets were lost at machine3 at no cost to the job. The right `slow_network` was marked `standing` for 4 s, though it began a minute after the job. In `bookings`, the same harmless fault was `unknown` for all of its 19 s, with the right first suspect.

## The trials before the build

Three programs ran flat out for 29 s each, with 20ad7ddc, to choose their rates. `turbines` and `ledger` had no finding, and `offers` had 1504. `bookings` and `trends` were only tried on shared cores, with the peers on a machine's core, to see that they start. That of `bookings` ended with "waited 60 s for the last report", and the two of `trends` were stopped by hand. None of these is in the table.

## The same recordings under a later analysis

Seven rules were deleted in 083ccdb9, just after the build. The first four recordings were graded again by a build from about 243abb5d, which has that commit. Every fault's marks are the same. **But `trends` now has 4 confirmed healthy seconds, where it had none.** They are among windows 1799583187 to 1799583192, after the frozen machine woke, when the job ran at about four fifths of its pace and the verdict was `slow_operator` on the source. Which commit did it was not traced.

## What misled in the manual and the commands

- A miss's line lists only the three commonest verdicts. For 1501 all three were right, so the line did not show why it was a miss.
- `--show` on the folder of a failed run ends in a traceback about `truth.json`.
- The drills' README says to choose half of the flat-out throughput as the rate. At about that rate, a hot key, lost packets, a quota and two spells of pauses cost under a fifth, and were not graded.
- A loss is averaged over the whole fault, so a wave's ebb can hide a fault that put the job far behind, as with 1500.
- `docs/incident.md` says that a standing finding "has been there since holdup first saw the job", which 1505 contradicts.
- Suspects put "The" before an operator's name, as in "The post of tm-2 on machine2 is kept from running", which reads as if `post` were a noun.
- `ledger`'s health gave a throughput of 20 to 30% for 11 s while its sources still read all their input. It seems to count the sink's rows there, which the manual does not say.

## Afterwards

Five bugs were fixed, one of them from [the drills of Spark](first-contact-spark-pytorch-and-dask-3.md). The figures below are of the same recordings graded again, so they are no longer at first contact. No drill was run afresh, so whether 1520 now pages was not seen.

| bug | what was wrong | the change | before | after |
|---|---|---|---|---|
| 1500 | A long round trip claimed all of the job's harm, and more work counts by half when findings are ranked. | A round trip of under 15 ms has no claim where more work, or a machine's vital signs, explain half of the harm. | `slow_link` for 16 s | `skew` in all 19 windows that have a finding |
| 1501 | A cycle of waits was never a network's victim, though what would break it may be in TCP's queue. | A cycle across an accused network, with losses or 15 ms, is its victim until TCP's longest back-off of 6.4 s. | named in 10.1 s | 2.1 s |
| 1502 | Any new suspect came before a failed checkpoint, which is a fact. | Only a confirmed one does. A lead is the second finding, where it can still be confirmed. | named in 12.6 s, suspected in 14.6 s | 3.6 s and 10.6 s |
| 1506 | A backlog's climb outlasts its last peak by a step, and a finding began in that step. | No such finding begins in a window in which the backlog drains. | 1 s | none |
| 1520 | A job that runs on demand forgets its past when other operators run, as they seemed to in a step five times as long. Only a machine's fault prevented that. | So does a fault that TCP measures. | never named, and 36 s of all-clears | named in 6.1 s, confirmed, no all-clear, and a gain of 4.34 for 4.35 |

Each of the four new unit tests fails without its change, and 1506 was a strict expected failure. No other recording's marks moved, among the 12 new drills, the gate's and the shared traces, of which the same six fail. In 1520 the first suspect is right for good after 6.1 s, which is still a miss. The leads of 1430 in `offers` remain.

**A first try at 1500 was not enough.** It took the other suspect's excess off the harm, and left the network the rest. But the harm was a sevenfold latency, or 86%, which is more than the hot subtask's excess. So the link stayed as a second finding in 8 windows, and was the confirmed verdict for the last 2.

**The four confirmed seconds in `trends` came from no deletion.** 083ccdb9 also made a thawed machine's mean speed start afresh. With only that undone, the recording has none again. But then the thawed and healthy machine2 is a confirmed `slow_worker` for the 6 s from window 1799583179, which the grader does not count because the job had not recovered. That wrong finding held the stage's lead back by 5 s, so that it ended before it was confirmed. The job's own count was about 71,000 records a second in those four seconds, against 74,000 to 103,000 before the fault, so the loss was real and just inside the grader's fifth. Nothing was brought back.

**1522 was traced, and is not fixed.** In `auctions`, the usual batch stayed at 106,855 records, from the starting backlog. Later batches had about 45,000, came every 3 s and took under 2 s. The allowance for smaller batches was not enough, and left the job up to 1.9 times slower. The path was at work for about 99% of the time, so the driver's wait for its trigger seems to count as `driver: program`. That was not checked in the adapter. Two tries changed none of the healthy seconds: making that allowance without a told latency, and excusing a batch that is a third smaller and ends well before the next.
