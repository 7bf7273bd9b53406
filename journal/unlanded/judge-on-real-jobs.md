The work that this entry describes is not in the product.

# The judge on real jobs: phases, crowds of ill machines, and the first window

Engine 5's changes to [the judge](../judge.md). Most began with a wrong answer on a real job, and few with the simulator.

To try a change quickly, the observations of 6,700 simulated jobs and 140 recordings were held in memory, and only the judge was run again: 14 s, against 12 minutes
for the simulation. Figures below are on the tuning seeds (2,000 jobs from 200,000, or from 100,000 where marked), unless they say otherwise.

## A program of phases

Healthy `hpcc` drew findings in 23 of 41 windows. It marks no outputs, so its rate of messages stood for its progress, and each new benchmark was a stage "new to the job".
The grammar got the element `phases` first. It drew 503 false windows in 1,603.

| option | outcome |
|---|---|
| No symptom at all without outputs | Not built. A fifth of the random jobs would lose every finding about a whole stage. |
| A phase begins when the operators' shares change much | Not built. A stage that gets 50 times dearer changes them as much. |
| A phase begins when most workers complete runs in new operators, and the old ones *cease* | Built. A fault changes how long operators take, not which of them run. |

For 32 windows after that there is no symptom, and a run is overdue only once it outlasts the longest phase. That left 7 windows: in HPL the ranks take turns at runs twice as long.
Runs that nothing counts now give a third of the evidence there, unless a vital sign explains them. A host that holds the whole job is no longer a culprit, nor a thing that two
workers have in common. The second had also passed incidents between unrelated ranks, and hidden all noise in jobs on one machine.
Now `hpcc` has 1 finding in 42 windows, the last, in which the ranks end; and the element has 3 false windows in 1,441 on fresh seeds. With rivals, rank 1 is named in 161 of 163.

We took the last three false windows for real contention, as their cause said so. The run queue held 7 ms a second. The cause came from an operator of microseconds.

## A fault that creeps

A worker that creeps was named already, beside its like. A whole stage was not: the job's usual followed it. A second, slower past for the symptom was rejected, as latency follows the day's load too.
A stage now keeps the cost and the run length of its youth, and is a suspect when both have grown by half. More load makes a run longer but no record dearer. It changes nothing in the random jobs, which are too short.

## A backlog that drains

The debt of a slow instance was counted against its like, whom it held back too, and one window in which they idled repaid all of it. It is now counted against their usual load.
A stage has "more work" only if its share of the path is not mostly on instances that are swamped. In the recorded SQL join the verdict changed kind 12 times after the straggler; it now goes
`unexplained` ("working off a backlog"), then `skew` for the hot key that followed. Keeping the old culprit during the drain was rejected: it would advise restarting a worker that is well.

## The first window

Evidence was at most 1 a step, against a threshold of 1.4. A worker that is 2.5 times dearer in many runs, while the job is harmed by a fifth, now reaches it at once.
A threshold of 1.75 on the window's mean came first. It also named a worker that is twice as slow for one second, which a test rightly calls chance. So the mean must be 1.75, and one of
three measures 2.5: the mean, the longest run, or the mean scaled by how busy the second half was. It costs 14 wrong windows in 15,000, all with a straggler that rotates, and one false one.

Of 8 threefold stragglers at 1,000 workers, with onsets from 0 to 0.95 of a window, the naming window closed 0.7 to 1.8 s after the onset. One that covered 80% of its window was named only in the next;
it came two windows after another fault. With under four runs in a window it always takes two: at 3,000 events a second the virtual job's epochs are that long, and 20 faults took 1.2 to 2.05 s.

A worker that has been silent for under 0.8 s is named if nobody has heard from it since, and most of its crew has waited for two of its usual steps. A window with shed slices is scaled up from
those that were kept. It has no symptom, as its paths are cut short, so a straggler takes two windows.

## Fifty real machines

A first run on 50 one-core machines had a verdict in 400 of 480 windows, and 7 of 14 faults right. No simulated job had shown any of the reasons.

| seen | root | change |
|---|---|---|
| Machines 1.3 times slower accused, with latency as usual | Behind a barrier the slowest holds the path, and the next is just behind. | Without harm, a mild suspect costs its excess less that of two or more other mild ones. |
| After a stall, each slowest of the moment named at once | Pooling put every small suspect among one test's pieces, and the stall's harm was credited to them. | Only standing excess pools. A mild suspect gets none of a stall's harm. |
| An ill machine hid 10% packet loss | A gross cause outranked everything. | It counts double. |
| A fourfold hot key never named | Its operator works through held records in runs that touch no message, which counted as background work. | Only what exceeds its like's part does. |
| No latency in long stretches | With four outputs a window, one path in four reaches its start. | `kKeepsUp` from 25% to 35%. |
| 2% loss released between losses | | No evidence against it for three windows, while the sender still retransmits. |

Replayed, the two recordings of 50 and 76 windows accuse no healthy machine after their first two windows, and name all five faults in them.

## Each change alone

| change | effect | kept |
|---|---|---|
| A dearer record is borne out by latency, whatever the load | 3 fewer missed | yes |
| A stage's share of the path against its usual share | 6 fewer missed; with latency too, it blamed the stage behind any queue in real jobs | without latency |
| Pauses and losses are standing if they were as bad at the start | `standing` right in 99.1%, from 97.0% | yes |
| No `unexplained` from latency in the first five windows | false 95 to 69 | yes |
| A skew's excess leaves the instance its own part | wrong machine 140 to 118 | yes |
| A stage at its limit needs a tenth more than the next | false 78 to 69 | yes |
| Suspects share the harm by their excess | wrong machine 127 to 118, false 75 to 69; 8 more missed | yes |
| A slow link takes the blame for the skew that it diverts | wrong machine 126 to 118 | yes |
| Pauses with a known cause are no noise | 11 fewer missed | yes |
| A long flight counts for up to four times its share | +0.3 points (100,000), and +0.6 on the suite | yes |
| The scatter of a stage that is mostly slow is its usual one | 9 fewer wrong | yes |
| A machine that holds most of a dearer stage is named | 10 fewer wrong (100,000) | yes |
| Mild suspects in a crowd | suite: false 17 to 0, and 8 more silent | yes |
| The quickest instance as the norm | wrong machine 126 to 192 | no |
| A stage's work without its stragglers' excess | nothing | no |
| Queued messages bound the usual delay | nothing | no |
| A gross worker's share times 1.5 in a job that keeps up | +0.2, from one job; kept an ill real machine accused | no |
| A link stays a suspect for as long as its flight | 10 fewer missed; released a window late | no |

## On fresh seeds

Each was run once, at the end. They include the changes to stalls and causes made at the same time, which gave about a point by themselves. Engine 4's figures are from other seeds.

| | engine 4 | engine 5 | goal |
|---|---|---|---|
| random jobs, right | 96.2% | 97.9% | 99% |
| the wrong machine, of 1,000 | 9.5 | 4.1 | 1 |
| `none` at twofold harm | 68 | 18 | 0 |
| false an hour | 13.8 | 7.3 | 1 |
| windows to the lasting answer at the 90th percentile: twofold harm; a fifth | 2; 4 | 3; 5 | 2; 4 |
| the hand-written suite, right | 96.9% | 96.8% | 99% |
| its healthy jobs, false an hour | 2.7 | 0.7 | 1 |

The 90th percentile differs by a window between sets of seeds with either engine: on the same seeds, engine 5 was never later.

## Not mended

A straggler that rotates is hardly better: 86% on fresh seeds, against 80% on others. Two changes aimed at it gained little, and naming in one window costs there. A worker that pauses without vital signs can still be taken for its link.
A slow network that delays only unrecorded credits is `unexplained`. The hand-written suite still misses mild faults, which cost about a quarter.
