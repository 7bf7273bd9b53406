# A fourth first contact with Flink

The programs' author had read the manual, the drills' harness and [the third first contact](first-contact-flink-3.md), and not the analysis. Every run used one build of **2583747d**, with that commit's harness and grader. Only the kit gained a JDBC writer, a pool and a schema. All answers are model-labelled.

| program | Flink | loads | what is new in it |
|---|---|---|---|
| `speeds` | 2.2.0 | flat out | It follows the example TopSpeedWindowing: a global window with a trigger and an evictor, and then a window of one subtask. |
| `dips` | 2.2.0 | flat out, waves | SQL: MATCH_RECOGNIZE, whose work comes in bursts at watermarks, beside a cumulating window. |
| `thumbnails` | 2.2.0 | flat out, paced | Few and costly JPEGs of uneven size, a random shuffle, two slots a machine, and one writer to Redis. |
| `patients` | 1.20.1 | flat out, backlog | One chain from the source to PostgreSQL, with no shuffle, so its three subtasks are independent. |
| `tickets` | 2.2.0 | flat out, paced | SQL: session windows in RocksDB, and an asynchronous scalar function that asks PostgreSQL. |

## The result

Of 45 injections, 34 were owed an answer: 31 cost a fifth or more, and 3 were failing checkpoints. There were 30 healthy minutes, where the goal asks for two hours.

| mark | result | goal |
|---|---|---|
| named rightly and for good in 10 s | **32 of 34** | 97% |
| the first suspect is right for good in 3 s | **32 of 34** | 95% |
| lasting faults that are confirmed and page | 5 of 5 | 95% |
| advice to restart a healthy machine; pages for a healthy job; all-clears for a harmed one | **6 s**; 0; 0 s | none |
| of 1,813 healthy seconds, with a confirmed finding | **3.8%** | under 0.5% |
| with a lead or `unknown` | **7.8%** | under 5% |
| a gain is given | 25 of 26 | 80% |
| its error at the median and the 90th percentile | 4.8% and **15.5%** | 5% and 15% |

## The runs

Each program first ran flat out, which also gave its rate. No finished run was repeated or left out. `tickets` was first written for Flink 1.20.1, whose planner lacks a class that asynchronous functions need, so that job never started. A star marks a lasting fault.

| seed | options |
|---|---|
| 41001 | `--calm 15` |
| 41002, 41003 | `--healthy 30 --calm 15 --count 3 --lasting 0`, among the faults that were likely to be costly |
| 41004, 41005 | `--healthy 50 --count 5` |
| 41006 | `--healthy 50 --count 2 --faults slow-database quota rival slow-card pauses` |
| 41007 | `--healthy 170 --faults` |

```
speeds-flat-out-41001
  lost-packets         machine2 loss  42%  named  3.0 s ok    suspected  0.9 s ok    gain 1.73 for 1.48
  frozen               machine2 loss 100%  named  7.7 s ok    suspected  1.9 s ok
  pauses               machine3 loss  65%  named  1.0 s ok    suspected  1.0 s ok    gain 3.21 for 3.22
  weak-rival           machine2 loss  23%  named  2.1 s ok    suspected  1.1 s ok    gain 1.40 for 1.33
  failing-checkpoints           loss  13%  named  3.9 s ok    suspected 10.9 s ok    gain 1.44 for 1.46
  quota                machine3 loss  44%  named  2.5 s ok    suspected  1.5 s ok    gain 1.71 for 1.88
  rival                machine1 loss  63%  named  1.9 s ok    suspected  0.9 s ok    gain 2.69 for 2.72
  hot-key                       loss -21%  mild, so not graded  [17 skew machine1 more_work; 2 none]
  slow-card*           machine3 loss  52%  named  1.6 s ok    suspected  0.7 s ok    gain 1.93 for 2.07  confirmed  paged
  healthy for 158 s: 0 confirmed, 6 leads or unknown, 0 counted as harm  [6 slow_worker machine3 cpu_contention standing]
  WRONG RESTARTS in 1 windows, from 1799590241
dips-flat-out-41002
  frozen               machine2 loss 100%  named  7.8 s ok    suspected  2.1 s ok
  pauses               machine2 loss  83%  named  3.7 s ok    suspected  2.5 s ok    gain 6.53 for 5.88
  slow-card            machine2 loss  60%  named  3.0 s ok    suspected  2.4 s ok    gain 2.83 for 2.45
  healthy for 105 s: 7 confirmed, 8 leads or unknown, 14 counted as harm  [6 slow_operator StreamRecordTimestampInserter[4] confirmed; 3 slow_worker machine2 garbage_collection; 3 slow_operator StreamRecordTimestampInserter[4] more_work]
patients-flat-out-41002
  slow-database                 loss  66%  named  never MISS  suspected  never MISS  gain 2.88 for 3.04  [10 slow_operator Source: notes -> redact -> store blocked confirmed; 5 slow_operator Source: notes -> redact -> store more_work standing; 1 slow_operator Source: notes -> redact -> store blocked]
  longer-notes                  loss  66%  named  2.0 s ok    suspected  1.1 s ok    gain 3.19 for 2.90
  weak-rival           machine3 loss  22%  named  4.5 s ok    suspected  1.5 s ok    gain 1.17 for 1.26
  healthy for 94 s: 0 confirmed, 2 leads or unknown, 2 counted as harm  [2 slow_operator Source: notes -> redact -> store cpu_contention]
  WRONG RESTARTS in 1 windows, from 1799591182
thumbnails-flat-out-41002
  rival                machine1 loss  85%  named  1.8 s ok    suspected  0.9 s ok    gain 6.52 for 6.25
  quota                machine1 loss  74%  named  1.8 s ok    suspected  0.9 s ok    gain 3.97 for 4.03
  weak-rival           machine2 loss  46%  named  1.8 s ok    suspected  0.8 s ok    gain 1.97 for 1.88
  healthy for 95 s: 0 confirmed, 4 leads or unknown, 1 counted as harm  [2 slow_worker machine2; 2 slow_worker machine3 cpu_contention]
tickets-flat-out-41003
  pauses               machine2 loss  84%  named  1.9 s ok    suspected  1.0 s ok    gain 6.61 for 7.09
  slow-database                 loss  96%  named  2.1 s ok    suspected  0.1 s ok
  dropped-index                 loss  94%  named  2.9 s ok    suspected  0.9 s ok
  healthy for 105 s: 0 confirmed, 3 leads or unknown, 3 counted as harm  [2 slow_operator WindowAggregate[4] -> Calc[5] ->; 1 slow_operator WindowAggregate[4] -> Calc[5] -> more_work]
dips-waves-41004
  more-input                    loss   0%  harmless, so not graded  [19 none]
  less-input                    loss  -0%  harmless, so not graded  [19 none]
  frozen               machine1 loss 100%  named  7.8 s ok    suspected  2.0 s ok
  lost-packets         machine1 loss  12%  mild, so not graded  [9 slow_network machine1 packet_loss; 6 slow_network machine1 packet_loss confirmed; 4 none]
  hot-key*                      loss  -0%  mild, so not graded  [59 none; 15 skew machine3 more_work]
  healthy for 228 s: 28 confirmed, 14 leads or unknown, 33 counted as harm  [21 slow_operator StreamRecordTimestampInserter[4] more_work confirmed; 4 slow_worker machine2 cpu_contention; 4 slow_worker machine1 cpu_contention]
patients-backlog-41004
  less-input                    loss   0%  harmless, so not graded  [19 none]
  frozen               machine1 loss  33%  named 20.3 s MISS  suspected  never MISS  gain none for 1.50  [10 slow_worker machine2 slow_core standing; 4 slow_worker machine1 paused confirmed restart_helps; 3 slow_worker machine2 standing]
  longer-notes                  loss  50%  named  2.3 s ok    suspected  1.3 s ok    gain 1.98 for 2.04
  more-input                    loss  -0%  harmless, so not graded  [15 none; 4 slow_worker machine2 slow_core standing]
  quota*               machine3 loss  14%  mild, so not graded  [67 slow_worker machine3 cpu_quota confirmed; 7 slow_worker machine3 cpu_quota]
  healthy for 229 s: 0 confirmed, 27 leads or unknown, 3 counted as harm  [10 slow_worker machine2 slow_core standing; 8 slow_worker machine2 slow_core; 6 slow_worker machine1 slow_core]
thumbnails-paced-41004
  less-input                    loss  -0%  harmless, so not graded  [19 none]
  slow-card            machine1 loss  70%  named  3.6 s ok    suspected  2.0 s ok    gain 3.12 for 3.17
  failing-checkpoints           loss  -0%  named  4.7 s ok    suspected  4.7 s ok
  larger-photos                 loss  17%  mild, so not graded  [17 slow_operator shrink confirmed; 1 none; 1 slow_operator shrink]
  rival*               machine2 loss  45%  named  2.4 s ok    suspected  1.3 s ok    gain 2.00 for 2.02  confirmed  paged
  healthy for 178 s: 11 confirmed, 10 leads or unknown, 0 counted as harm  [6 slow_worker machine3 standing confirmed; 5 slow_worker machine3 cpu_contention standing; 3 slow_worker machine3 cpu_contention standing confirmed]
  WRONG RESTARTS in 2 windows, from 1799591985
tickets-paced-41005
  more-input                    loss   0%  harmless, so not graded  [11 none; 3 unknown; 3 slow_worker machine2 cpu_contention]
  pauses               machine1 loss  49%  named  2.7 s ok    suspected  1.1 s ok    gain 1.96 for 1.64
  dropped-index                 loss  72%  named  1.5 s ok    suspected  0.5 s ok    gain 3.25 for 3.40
  failing-checkpoints           loss  -0%  named  1.7 s ok    suspected  1.7 s ok
  quota*               machine2 loss  31%  named  1.3 s ok    suspected  1.3 s ok    gain 1.46 for 1.46  confirmed  paged
  healthy for 188 s: 6 confirmed, 22 leads or unknown, 19 counted as harm  [8 unknown; 6 slow_operator WindowAggregate[4] -> Calc[5] -> more_work confirmed; 3 slow_operator WindowAggregate[4] -> Calc[5] -> more_work]
patients-flat-out-41006
  slow-database                 loss  66%  named  2.4 s ok    suspected  0.4 s ok    gain 2.92 for 2.80
  rival*               machine2 loss  20%  named  1.8 s ok    suspected  0.7 s ok    confirmed  paged
  healthy for 108 s: 0 confirmed, 4 leads or unknown, 3 counted as harm  [3 slow_operator Source: notes -> redact -> store more_work; 1 unknown]
speeds-flat-out-41006
  slow-card            machine3 loss  42%  named  2.3 s ok    suspected  0.2 s ok    gain 1.81 for 1.73
  pauses*              machine1 loss  69%  named  2.0 s ok    suspected  1.1 s ok    gain 3.52 for 3.13  confirmed  paged
  healthy for 107 s: 13 confirmed, 33 leads or unknown, 14 counted as harm  [12 slow_worker machine3; 8 slow_worker machine3 slow_core standing; 8 slow_worker machine3 confirmed]
  WRONG RESTARTS in 2 windows, from 1799593585
tickets-paced-41007
  healthy for 218 s: 4 confirmed, 8 leads or unknown, 12 counted as harm  [4 slow_operator WindowAggregate[4] -> Calc[5] -> more_work confirmed; 3 slow_worker machine3 slow_core; 2 slow_operator WindowAggregate[4] -> Calc[5] -> more_work]
```

**The cores were reserved, and were not steady.** The other 28 cores had a load of 55 to 390. With no fault, one machine's time for a record was often 1.5 to 2 times another's for tens of seconds, and `speeds` ran at between 30,000 and 90,000 results a second. No fault was disturbed by the hypervisor's count, so shared caches or hardware threads are the likely cause. That was not measured. The grader calls such a machine healthy, so many of the leads are true statements.

## The misses

**1655. A frozen machine is hidden by a lead on a healthy one** (`patients`, seed 41004, windows 1799591680 to 1799591692). The job did two thirds of its input, as no subtask waits for another. For 13 s the partial reports said `fine` at the usual throughput, and named machine2 as a standing slow worker. The silent machine was the first suspect for only 8 s. It was named after 20.3 s. **To a user this is the worst answer of these runs.**

**1654. A slow database is told as a slow machine** (`patients`, seed 41002, windows 1799591175 to 1799591182). The stage was rightly `blocked`, but three reports named machine2, and the first after the fault advised restarting it. machine2 really was two to three times slower for about 8 s, but that cost the job far less than the database did.

## Wrong answers in healthy seconds

**1651. A slower core is told as a rival** (`speeds`, seeds 41001 and 41006). machine3 was really slower, and was confirmed. Three reports advised a restart. Two of them blamed a wait for a core of 30% and 38%, which is about what the job's own threads always cause.

**1656. A cold JVM draws advice to restart** (`thumbnails`, seed 41004, windows 1799591985 to 1799591995). It was confirmed for 11 s and advised for 2 s, while the health was `fine` and the backlog mostly shrank.

**1652. A stream that works in bursts has a confirmed loss** (`dips`, seed 41002, windows 1799590813 to 1799590819). Its own count swings between 42,000 and 135,000 a second, and averaged about 63,000 in those seconds.

**1657. A job that works off its backlog is `slower`, with a confirmed stage** (`dips`, seed 41004, windows 1799592673 to 1799592676). holdup itself gave its throughput as 2.3 to 3 times the usual. `tickets` was `slower` and `unknown` in the same situation. Its leads under more input are 1503.

**Half of the 69 confirmed seconds are in the warm-up of a paced job that really fell behind:** 24 in `dips`, by up to 12 s, and 10 in `tickets`. The grader counts every second of a warm-up as healthy. Twenty-two of those in `dips`, and all in `tickets`, name the stage that could not keep up, which is true. They stay in the table, and have no bug.

## Wrong answers that the grader does not count

**1653. A loss of two thirds is `fine` and standing for 5 s** (`patients`, seed 41002, from windows 1799591163 and 1799591204). Both faults were taken for "a burst of work, as it has had now and then since the job began".

**1650. Failing checkpoints are standing, and have a gain** (`speeds`, seed 41001, from window 1799590331). They began four minutes into the job. The gain of 1.4 seems to be that of a note on machine3. By chance the job slowed meanwhile, so the grader counts that gain as right.

No wrong answer was traced to the Flink agent's measurements, and the agent was not changed.

## Afterwards

[Five of the eight bugs were fixed](measures-of-real-programs.md), and 1652 in part. The same recordings were graded again by a build with those fixes, so these figures are no longer at first contact, and no drill was run afresh.

| mark | before | after |
|---|---|---|
| named | 32 of 34 | 33 of 34 |
| suspected | 32 of 34 | 32 of 34 |
| wrong restarts | 6 s | 1 s |
| healthy seconds that are confirmed; leads or `unknown` | 3.8%; 7.8% | 2.3%; 6.3% |
| the gain's error at the median and the 90th percentile | 4.8% and 15.5% | 4.8% and 15.3% |

In 1655 the verdict is now right after 8.2 s, and the first suspect is right in the reports in which it was wrong. The grader still counts that suspect as missed, probably because the early answers stay those of the live run.
