# A new judge: from the symptom to one sequential test

The old judge's last commit is **36ac3c0** (engine 3). The new one came in the next commit, as engine 4.

## The problem, and how we knew

Engine 3 was right in 99.6% of its own suite, and in 66% of recorded incidents. It had four judges, 4,150 lines and about 400 numbers. Each looked for
an odd worker or link, and none asked whether the job was harmed. So a stopped job with no odd worker got "There is nothing to fix".
On [random jobs](random-jobs.md) it scored 72.3%, with `none` at twofold harm in a fifth of the owed windows.

## The options

| option | evidence | outcome |
|---|---|---|
| More rules in the old judge | Each held-out set had given 12 to 17 false findings an hour until its misses became rules. | Rejected: it does not converge. |
| A learned judge | In the prototype, boosted trees in place of the sequential test gave 539 false windows against 78. | Rejected. It would not be integer or explicable either. |
| Symptom, excess, hierarchy, sequential test | A prototype of 448 lines matched the old judge on unseen jobs. | Built. |

## The design

- `symptom` sets throughput and latency beside the job's last 32 healthy steps. Nothing is learnt while the job is harmed.
- `stall` follows overdue waits to a root. A root needs no test.
- `speeds` and `excess_in_*` measure each piece beside its like and its past. All excess has one unit, the part of the job's time, so kinds compete fairly.
- `hierarchy` names the whole with the most pieces that share the fault, and the fewest that do not.
- `sequential_test` adds the logarithm of cost over allowance, at most 1 a step. It accuses at 1.4, and releases at 1.2 to the contrary.
- `cause` takes the first vital sign that explains 30% of the lost time, beyond what the culprit's like lose too.

An outside wait is rewritten as a run of a joint operator, so the walk and the judge need no case for it. The past travels in each report as MessagePack.
It is bounded, and a replay needs only the previous report.

## Old against new

| set | judge | right | wrong machine | other wrong | `none` at twofold harm | false an hour |
|---|---|---|---|---|---|---|
| seeds 10,000 to 11,999, on which neither was tuned | old | 72.3% | 126 | 332 | 3,128 | 123 |
| | new | 96.9% | 89 | 178 | 50 | 11.7 |
| seeds 0 to 1,999, the tuning set | new | 97.5% | 56 | 204 | 71 | 9.7 |
| **first fresh run**, from 100,000 | new | 96.2% | 164 | 229 | 121 | 10.5 |
| the same, after two fixes that it prompted | new | 96.5% | 114 | 206 | 121 | 10.5 |
| **second fresh run**, from 200,000 | new | 96.2% | 142 | 181 | 68 | 13.8 |
| **first contact** with nine new elements, by someone who had not read the judge | old | 77.4% | | | 864 | 67 |
| | new | 94.4% | 39 | | 50 | 13.6 |

Tuning flatters by about 1.3 points, and by a factor of two or three in wrong machines. The two fixes gained 0.3 points on the seeds that
prompted them, and nothing that shows on the next ones. A few long stalls carry most wrong windows, so sets of 2,000 jobs differ widely.

**The trade.** The hand-written suite fell from 99.6% to 96.9%, and its false findings rose from 0.4 to 2.7 an hour. The old judge was fitted to those shapes,
but it also had 99.6% on five held-out ones, where the new one has 96.5%. So it was really better at mild faults in tidy jobs, and at a network fault's exact extent.
We gave that up for a judge that sees the other quarter of the faults. The suite's truth changed once, in c14b4e4, to fit the new kinds. An independent review accepted that, noting that its bound on release is looser.

## Goals missed

| goal | reached |
|---|---|
| 99% right on fresh jobs | 96.2% |
| the wrong machine in under 1 of 1,000 | 9.5 |
| no `none` at twofold harm | 68 of 14,951 |
| under one false finding an hour | 13.8 |
| rebuilt situations 97% right, none wrong, no false alarm | met: 98.6%, though 2 windows say `none` |
| recordings 95% right | 98.1% with the two training jobs, which have most of the windows; 94.3% without |
| recordings wrong or false in under 1% | 2.1% with them; 3.8% without |
| the suite at 99% | 96.9% |
| an answer in 2 windows at twofold harm and 4 at a fifth; release in 1 | met at the 90th percentile in the second fresh run; 3 and 5 in the first |
| under 1,500 lines and 40 parameters | about 2,850 lines, or 2,300 without comments and blanks; 39 parameters, and small factors such as halves besides |

The size went to what the prototype lacked: roots of stalls, long steps, wrong clocks, missing events, workers that never wait, and roles.

Two truths seem unfair. The slow spells in `lammps-slow-core` and the uneven batches of the training job do slow those jobs, yet count as healthy. They are 20 of the 21 false windows in recordings.

## The way there

On the tuning seeds:

| stage | right | false windows, of 31,000 |
|---|---|---|
| first draft | 90.3% | 774 |
| after the first round of fixes | 95.1% | 442 |
| after the next two | 97.35% | 152 |
| last | 97.5% | 84 |

Each change by itself, on the judge as it then was:

| change | effect | kept |
|---|---|---|
| Discount latency by the rise in load | false 1,130 to 774 | yes |
| Count a flat-out worker's busy time as path | +0.25 points | yes |
| Blame no quick link for less than a wait for a core | 60 fewer false | yes |
| Take the usual cost for the norm while a fifth still reach it | +0.3 | yes |
| Let a link on few paths count for up to four times its share | +0.3, and +1.0 on the suite | yes |
| Time a link by a wait on an idle worker | +0.2 | yes |
| Release `unexplained` twice as fast | 50 fewer false | yes |
| Count a recovery from the latest step alone | 24 fewer false | yes |
| Begin the past anew when the step's length becomes known | -0.17, and 13 fewer false | yes |
| Treat pauses that others have at the same time as noise | 20 fewer wrong machines | yes |
| `kScatter` from 3 to 4 | 11 fewer false | yes |
| A gross slowness with a known cause outranks "more work" | +0.03; mends two real Flink recordings | yes |
| Any culprit outranks "more work" | -0.09 | no |
| No skew among the like of a very slow worker | wrong machine 37 to 19 in the wider grammar | yes |
| In long steps, skew needs larger runs | stale 44 to 36 | yes |
| Skew yields to a new network fault | wrong machine 139 to 114 | yes |
| No dependency whose operator's own work grew in step | wrong machine 139 to 114 | yes |
| Cover only the middle half of the past's range | -0.35 | no |
| A loose rule for a stage that has always been the limit | false 100 to 218 | no; it has a track of its own |
| `kAllowance` 0.09 with full credit for standing excess | +0.6 on the suite, and 68 more false | no |
| `kClear` 0.9 | -0.5, and 100 fewer false, at an early stage | no |
| Trust a harm more once it has lasted two steps | no gain, and up to 7 more false | no |
| Prefer a lost message to an absent member that lacks it | -0.35 or -0.12; +0.3 at best in the wider grammar | no |
| Name a lost message whenever throughput has fallen by a third | 12 fewer `none`, and 5 more wrong machines | no |

Wrong guesses: that a standing fault and a stage that limits the job by design could share a test; that a source's wait for a broker is work like any other outside wait,
which gave healthy Flink jobs a standing `slow_dependency`; and that the test's cost could be shown as the time lost, though it leans toward its suspect and read 40% too high.

## What removing each parameter costs

Each row is 2,004 jobs from seed 200,000, with 14,971 owed and 31,672 healthy windows. Nothing was tuned on this table.

| parameter | set to | right% | wrong machine | other wrong | false `none` | false | wrong cause | split faults |
|---|---|---|---|---|---|---|---|---|
| none removed | | 96.22 | 142 | 181 | 68 | 121 | 393 | 23 |
| `kMemory` | 3 | 96.24 | 150 | 184 | 71 | 137 | 393 | 29 |
| `kLeastPast` | 1 | 96.21 | 123 | 213 | 65 | 202 | 365 | 19 |
| `kRateSteps` | 1 | 96.25 | 141 | 189 | 68 | 159 | 388 | 31 |
| `kLongestCycle` | 1 | 96.17 | 144 | 192 | 64 | 150 | 394 | 23 |
| `kNotable` | 1 | 96.07 | 416 | 264 | 88 | 1400 | 830 | 85 |
| `kGross` | `kNotable` | 96.16 | 149 | 189 | 77 | 122 | 391 | 25 |
| `kKeepsUp` | 0 | 94.78 | 159 | 201 | 111 | 248 | 403 | 26 |
| `kLatencyNoise` | 1 | 96.32 | 142 | 206 | 46 | 222 | 394 | 23 |
| `kTrustAfter` | 0 | 95.72 | 129 | 189 | 84 | 74 | 390 | 26 |
| `kLeastActive` | 0 | 96.22 | 142 | 181 | 68 | 121 | 393 | 23 |
| `kAcceptAfter` | never | 96.22 | 142 | 181 | 68 | 121 | 393 | 23 |
| `kPatience` | 0.1 s | 96.12 | 150 | 214 | 68 | 144 | 393 | 23 |
| `kOverdue` | 1 | 96.08 | 141 | 232 | 61 | 142 | 397 | 31 |
| `kCollapsed` | 0 | 95.64 | 142 | 181 | 155 | 121 | 393 | 23 |
| `kRestarts` | never | 96.22 | 142 | 181 | 68 | 121 | 393 | 23 |
| `kRestartWindows` | for ever | 96.22 | 142 | 181 | 68 | 121 | 393 | 23 |
| `kScatter` | 0 | 96.31 | 200 | 171 | 64 | 153 | 391 | 27 |
| `kManyRuns` | never | 95.59 | 128 | 267 | 68 | 121 | 392 | 21 |
| `kLinkSpread` | 1 | 95.98 | 142 | 219 | 67 | 122 | 998 | 23 |
| `kScheduling` | 1 µs | 95.95 | 177 | 210 | 63 | 239 | 393 | 25 |
| `kFewPaths` | 1 | 96.11 | 142 | 189 | 69 | 121 | 392 | 23 |
| `kLearning` | 1 | 95.65 | 134 | 248 | 106 | 157 | 397 | 29 |
| `kFlatOut` | never | 95.78 | 109 | 204 | 93 | 77 | 394 | 28 |
| `kOffPath` | 0 | 96.04 | 138 | 181 | 91 | 114 | 394 | 27 |
| `kAlike` | 1 | 94.00 | 115 | 550 | 70 | 110 | 404 | 23 |
| `kAllowance` | 1% | 96.50 | 436 | 281 | 60 | 1582 | 397 | 85 |
| `kAllowanceUnexplained` | `kAllowance` | 96.30 | 145 | 181 | 63 | 168 | 393 | 23 |
| `kMostCredit` | 1 | 95.89 | 114 | 156 | 72 | 95 | 393 | 18 |
| `kLeastCredit` | 0 | 95.39 | 141 | 174 | 128 | 110 | 386 | 25 |
| `kStandingCredit` | 1 | 96.39 | 145 | 183 | 68 | 134 | 393 | 27 |
| `kNoise` | no such test | 96.24 | 170 | 179 | 67 | 121 | 393 | 29 |
| `kAlarm` | 0 | 96.45 | 461 | 476 | 47 | 2039 | 379 | 205 |
| `kClear` | 0 | 95.31 | 111 | 175 | 122 | 74 | 388 | 24 |
| `kNameFade` | 0 | 95.59 | 175 | 271 | 69 | 126 | 406 | 27 |
| `kIncidentGap` | 0 | 96.22 | 142 | 181 | 68 | 121 | 393 | 91 |
| `kExplains` | 0 | 94.99 | 219 | 332 | 70 | 123 | 1634 | 23 |
| `kMajorFault` | 0 | 96.22 | 142 | 181 | 68 | 121 | 644 | 21 |
| `kRetransmission` | never | 96.22 | 142 | 181 | 68 | 121 | 393 | 23 |
| `kLasting` | 0 | 96.22 | 142 | 181 | 68 | 121 | 393 | 23 |

Six cost nothing here. The random jobs are too short for `kAcceptAfter` and `kLasting`, never restart as a whole (`kRestarts`, `kRestartWindows`), and grade no cause without
vital signs (`kRetransmission`). `kLeastActive` guards idle jobs, which they lack. `kStandingCredit` is the weakest of the rest: it trades 0.17 points for 13 false windows.
A first try at removing `kNoise` set it near zero and lost 9 points. That was rounding: it made a divisor zero, which silenced the test.

## What it costs

`engine_bench --workers 1000 --rate 20000 --seed 91`, old and new in turn on a quiet machine: 25.7, 26.1 and 27.3 ns an event at 36ac3c0, against 28.1, 29.9 and 23.9.
The ranges overlap. The new runs failed the benchmark's own check, as it had two windows, and a straggler that is there from a job's start is now named in the third, not the second.
It has three since. Live, at 1,000 workers, a 3x straggler that began later was named in its second window.

End to end, `bench/load/run.py --turn 9 --duration 27` (400 workers, 60M events/s, three faults a run), in turn on a quiet machine:

| | 0.3.0 | 087db86 |
|---|---|---|
| onset to the lasting right answer, median | 1.98, 2.43 and 1.71 s | 2.27, 2.65 and 1.89 s |
| worst | 2.01, 2.52 and 2.24 s | 2.42, 2.65 and 2.09 s |
| windows still named after the fault | 2, 2 and 2 | 3, 3 and 4 |
| peers' cores | 1.46, 1.50 and 1.48 | 1.56, 1.44 and 1.49 |

The new judge's median was about 0.2 s later in each pair, which is less than the spread between runs. It never accuses in one window, as the old one could.

## What live jobs then showed

[Live runs](live-verdicts.md) found two regressions that no simulated job had. Rescales counted as restarts, so `restarting` hid a hot key; a job that ends whole and returns at another
size now counts for none (that run's recording now gives `skew` in 19 of its last 20 windows). And `hpcc`, which runs one benchmark after another and marks no outputs, draws findings in over half of its healthy windows, where
engine 3 drew none. Its rate of messages is taken for its progress. **That is not fixed.** The grammar needs jobs with phases first.

## Tests that became weaker

An independent review listed these. They are losses against engine 3, and not required by any contract.

- `accuracy_quick` allowed no wrong window and now allows 22; `accuracy_long_steps` allows 2, one of which is the mistake that it was written for. Both now bound recall as well.
- Pauses must be longer to stand out: 400 ms for 200 among common pauses, and 150 ms for 90 in another test.
- A slow network is first named as one link, and then widens. A receiver that stops, with one sender and no vital signs, is named as a link; the advice leaves both open.
- A straggler is left alone at 1.14x, where it was at 1.185x. A standing skew of 1.6x is no longer tested to be left alone.
- The rule that slow spells which pass stop being named is gone, with its test. With vital signs, such a spell advises no restart.
- In long steps one accusation ends a window later. The bound on a report of 1,000 workers rose from 80 to 110 kB.

## What to try next

Follow a collective's absent member to the link that it waits on, by what it waited for in earlier steps. Count lost messages as harm, even while outputs go on.
Keep a second, slower past, so that a fault that creeps does not become the usual. Weigh a standing pause against the job's first windows, as speeds are.
