# The next in line

## The problem

On 400 rented machines the verdict was right for good within 3 s for 6 of 21 faults, and within 10 s for 17. Machines that lost time to their hosts took it from hot keys, pauses, slow links and lost packets. The raw events were gone, and [replays of the reports' rows](who-may-be-blamed.md#showing-1861) lack the vital signs and links that decide those cases.

## A rig

| option | outcome |
|---|---|
| `accuracy --large-crowd` | It has another job, at most 320 workers, and few faults in the network. It served as the second check. |
| The virtual job of `holdup synth` | Not tried. It has no credits, and its faults begin and end with an epoch. |
| The real `Worker`, linked against a false clock and library | Not built. Its loop of work reads the clock every few microseconds, and a lower rate would leave no frame full, so credits would never bind. |
| **A model of that worker which counts records** | Chosen: [bench/noisy](../bench/noisy/README.md). A second of 400 workers costs 0.33 s of a core. |

Steal was fitted to the real rows: quantiles of each machine's mean cost, a deviation of 0.5 in its logarithm from second to second, and a correlation of 0.3. Nothing was fitted to verdicts.

| | 400 real machines | the rig |
|---|---|---|
| ns a record: median, 75th, 90th, 98th percentile | 2,997; 3,249; 3,804; 5,777 | about 2,940; 3,240; 3,850; 5,900 |
| busy, the same | 0.30; 0.33; 0.40; 0.62 | about 0.29; 0.32; 0.38; 0.59 |
| healthy latency, at the worst output of a window | 0.4 to 0.7 s | 0.3 to 0.6 s |
| right for good in 3 s; in 10 s | 29%; 81%, with reports at 0.73 s and two frozen machines | 50%; 91%, with reports at 0.35 s |

It showed the same wrong answers: links and losses that lose the verdict later, and "at the limit of its enrich stage". It lacks early answers, the shipper's lateness under steal, and TCP's fast retransmission.
A tape of the slices' answers is judged again in 27 ms a window. All tapes became useless when the engine's answers changed their layout.

## The cause

The judge set each worker beside the *median*. But in a job where all wait for the slowest, the slowest of 400 is always about three times the median and has half of the path. If it recovered, a machine that is 2.5 times as slow would take its place.
So every window had a suspect with a large excess that the job would not have gained. That accused a third of the healthy windows. It was also the *noise* that a real fault had to exceed. And the ranking doubled it, for having a measured cause.

## What each change gained

These are the 76 harmful faults of seeds 1 to 12, which were used in tuning. Each row adds to the one before.

| | in 3 s | in 10 s | median | other machines confirmed; restarts | calm windows with a `slow_worker`, of 984 |
|---|---|---|---|---|---|
| c96dcd88 | 43 | 70 | 2.9 s | 27; 2 | 337 |
| A robbed machine keeps only its excess beyond the next in line, or beyond the usual burst | 54 | 75 | 2.7 s | 12; 0 | 61 |
| It is not doubled; what strikes now and then is ranked by its recent mean; a hidden link stays accused | 59 | 76 | 2.6 s | 9; 0 | 61 |
| The crowd neither makes its stage restless nor excuses a hot key; the usual burst is at most 1 s | 60 | 76 | 2.6 s | 9; 0 | 64 |
| It comes after a confirmed culprit; and `unprecedented.cpp` names a suspect in its first window | 75 | 76 | 1.9 s | 9; 0 | 64 |

Coming after a confirmed culprit gained one fault of 79 by itself, on seeds 101 to 112, which were then no longer fresh. The rest of the last row is the other change's. The three changes of the third row were not measured apart.

## Fresh seeds

`run.py --first-seed 301 --plans 15` has 94 harmful faults. The new code is c10bd44e, with the first-window change.

| | c96dcd88 | new |
|---|---|---|
| right for good in 3 s | 47 | **84** |
| in 10 s | 86 | **93** |
| median; to confirmation | 3.0 s; 4.4 s | 2.0 s; 3.9 s |
| links in 3 s, of 11; losses, of 15 | 4; 4 | 7; 14 |
| spells that confirm another machine; that advise a restart | 42; 1 | 21; 0 |
| of 1,230 calm windows: `slow_worker`; "at the limit"; `unknown`; `unexplained` | 380; 252; 2; 2 | 106; 0; 39; 8 |
| 1,200 healthy windows from seed 201: `slow_worker`; confirmed spells; restarts | 306; 9; 0 | 66; 6; 0 |

**That is one short of each goal**, 90% and all. Every machine that was still confirmed lost 72 to 89% of a second to its host. Three of the new `unexplained` windows are confirmed: several machines in turn can triple the latency, and none is then named.

| other checks | c96dcd88 | new |
|---|---|---|
| 48 workers, 166 faults, after the third row: in 3 s; in 10 s; restarts | 139; 159; 10 | 155; 166; 0 |
| `accuracy --large-crowd --tell 50`, 40 jobs from seed 2149000000: right windows; in 3 s, of 29 | 92.7%; 20 | 96.7%; 27 |
| the same: excused spells that confirm a machine; false spells; needless restarts | 23; 6; 3 | 8; 5; 3 |
| 64 such jobs from seed 2140000000, before the first-window change: false spells, all unconfirmed but one | 4 | 10 |
| `--mixed --tell 50`, 300 jobs from seed 2140000000: right windows; false spells | 98.5%; 5 | 98.5%; 5 |
| the 129 shared traces | 10 fail | the same totals |

Four recordings from 48 calm machines name the same culprits. The pasts in the 400 machines' reports show that steal there is as large as the time that a noisy worker loses, which is what the rule asks.

## What failed, or was not chosen

| idea | outcome |
|---|---|
| Find the crowd by bursts of overtime, as before | Bursts end in about a third of the windows, which is at that rule's threshold. And most noisy machines hold the path with time to spare. |
| Set a machine beside this window's third slowest | Not built. Three hosts that fall ill together would excuse each other. The usual one is learnt instead, and not under a confirmed finding or a halt. |
| A next in line for each cause: steal, a wait for a core, and none ([patch](next-in-line-by-cause.patch)) | In 200 `--crowd` jobs, spells that accuse a noisy machine fell from 247 to 218, and confirmed ones stayed at 29. It did not mend 334. Workers that are slow in a stage with time to spare would discount a fault in another, so it is left out. |
| Count a link's messages in 1861's rule ([patch](next-in-line-links-share.patch)) | On 16 workers it gained 2 of 135 faults in 3 s, and none in 10 s. |
| An unbounded usual burst | One confirmed machine's long overtime became the usual, and a straggler of 8.8x was `unexplained` for six windows. |

## What stands in the way

- **A noisy machine can really be the holdup.** Of the ten late answers, five had another machine as the verdict for some windows. In those that I read on other seeds, it was out of time for seconds, and cost more than a link of 200 to 400 ms did. The grader counts that as wrong. Four more came in 3.06 to 3.14 s.
- Under 32 machines, or without `steal_ns`, there is no next in line. On 16 workers with twice the noise, 102 of 135 faults in the network are right in 3 s, and 128 in 10 s. A link there yields to a confirmed slow machine at its end, though the link has three quarters of the path (2096).
- Pauses in a restless stage show only in its means. With 34 workers on a few shared cores, that cost one pause two windows.
- A hot key on a machine that is also three times as slow is split between the two, and can be `slow_worker` for a window.
