# Where the time goes at full size

Each question was written down before its cluster was started.

## 1. Do the launcher's faults work on separate machines?

A rival and packet loss strike a whole machine, so the rehearsal on one machine left them out. Twelve machines of one core are enough to tell, before 400 are paid for.

**At e03aa395** they do. With eight workers, all eight faults were the first suspect within 2.5 s and the verdict within 2.8 s, two of them while a peer was lost. Three of the machines lost a third or more of their time to their hosts, so 19 of 29 healthy seconds had a finding about one of those. None advised a restart.

The rehearsal on one machine had already found two wrong culprits, [both mended](wrong-culprits.md): a slow link named the wrong way round, and an old lead kept while the job was stopped.

## 2. Between a fault's onset and its answer, where does the time go at the brief's size?

The brief's job has 400 workers at 150,000 events a second, each on a machine of its own. Real workers need a core each, so 32 cores cannot run it, and virtual ones have no clocks, networks or noise of their own. The answer decides what to speed up. It needs 400 machines of one core, three peers of four, and a reader.

**At e03aa395,** once, with `plan.py --seed 20270110 --faults 16 --peer-losses 2`, TLS and three zones. The machines are virtual, and their network is a tunnel that uses their own cores, with round trips of 2 ms.
It was a hard draw: two of the three peers lost 28% and 66% of their time to their hosts, and later 50% and 63%. The job ran at 60M events a second for 40 s, and then shed 500 to 900 ms of each second for the rest of its eight minutes.

### The table

These are the 30 healthy windows before the first was shed. Times are in milliseconds from the window's close. The first row is over the 400 machines in the median window, and the others are over the windows.

| phase has ended | half | 90% | last | the limit |
|---|---|---|---|---|
| A machine's last segment is on two disks | 36 | 109 | 244 | 100 |
| The peers know that all have delivered | 824 | 1,470 | 1,898 | 104 |
| The window is sealed | 908 | 2,152 | 2,729 | 116 |
| The path is walked and added up | 1,472 | 3,705 | 5,276 | 158 |
| It is judged and published | 1,537 | 3,814 | 5,351 | 182 |
| A reader has it | **1,551** | **3,845** | **5,377** | **184** |

The limit is an estimate, built from the quickest that each part was seen to be. The last slice brings each peer 9.6 MB, which takes 96 ms at the 100 MB/s that such peers have sustained. A poll and a fence take two round trips each. A commit took 8 ms at best, the walk's 15 rounds take 30 ms and their adding up 12, and the judge took 16.
So this run was eight times the limit. [An earlier run](many-machines.md) on better hosts took 0.20 s.

| percent of the time | computing | kernel, which includes sending | disk | idle | taken by the host | MB/s in |
|---|---|---|---|---|---|---|
| peer 0 | 14 | 26 | 4 | 56 | 1 | 65 |
| peer 1 | 4 | 12 | 4 | 14 | 66 | 24 |
| peer 2 | 14 | 25 | 4 | 29 | 28 | 66 |
| the mean worker | 26 | 11 | 0 | 52 | 10 | 2 |

The tunnel's own work is in the first two columns. Over the whole run, the peers' steps waited 673 s for other peers, 171 s for workers, 68 s for the report before and 13 s for the ledger. Their loops were kept from running for 503 s.

**Why the last were last.** The five machines that most often delivered last were losing 27 to 44% of their time to their hosts. They cost a quarter of a second. The rest is waiting for starved peers: every quorum needs one of the two, and the healthy peer, which was idle half of the time, published no more windows (195) than they did (171 and 184). A peer is passed over only if it is several times slower than most others, which two of three never are.

### From onset to answer

| | result | goal |
|---|---|---|
| faults that cost a fifth or more, of 16 | 11 | |
| the first suspect is right for good in 3 s | **0 of 11** | 90% |
| the verdict is right for good in 10 s | **1 of 11** | 95% |
| advice to restart a healthy machine | none | none |
| close to report: half; 90%; last | 3.5, 16.7 and **25.7 s** | 10 s |
| events recorded; dropped; acknowledged; reported | 30,065M; 18,300M; 11,765,333,708; 11,765,350,737 | |

Reports were in order, and every shed window said so. They were over 10 s late around both losses of a peer. My grader first required the reported events to equal the acknowledged ones, which an acknowledgement that is lost on its way breaks. They must now lie between those and the ones that were sent.

### What to speed up

1. **The judge under shedding.** Most reports came within 5 s and said `unknown`, though the straggler's own row showed it. No speed in the peers would have helped, so this comes first.
2. **Work should go to the peer that has time,** measured, also when most are slow.
3. **Fewer bytes and requests for each source.** Two thirds of a peer's busy time is in the kernel, and shedding began there.

The first has since been [worked on](a-culprit-in-a-shedding-crowd.md) with this run's reports, and has not been run on machines again.

## 3. The starting point: 0.6.0 at full size

**At ab6f0911,** with the same machines and job, once each with `--seed 90417 --healthy 90 --faults 16 --peer-losses 4` and `--seed 31337 --healthy 40 --faults 8 --fault-seconds 15`. The mean worker lost 5% of its time to its host, and a few lost 50 to 85% in some seconds. Nothing was shed, and the reports held exactly the 44,961,799,008 acknowledged events.

| from the onset of 21 harmful faults | median | within 3 s | within 10 s | the limit |
|---|---|---|---|---|
| the first suspect is right for good | 3.0 s | 12 | | |
| the verdict is right for good | **3.9 s** | **6** | **17** | 1.2 s |
| the same, for two frozen machines | 7.3 and 7.5 s | 0 | 2 | 1.7 s |

The limit is a second of evidence and 0.18 s to report it. Of the 3.9 s, the first window's close took 0.5, its report 0.7, and further windows 2.7.

| ms from the close, in 79 healthy windows | half | 90% | last | the limit |
|---|---|---|---|---|
| A machine's last segment is on two disks | 18 | 56 | 112 | 100 |
| The peers know that all have delivered | 258 | 396 | 682 | 104 |
| The window is sealed | 306 | 494 | 778 | 116 |
| The path is walked and added up | 635 | 1,002 | 1,357 | 158 |
| It is judged and published | 683 | 1,102 | 1,488 | 182 |
| A reader has it | **733** | **1,172** | **1,519** | **184** |

| percent of the time | computing | kernel, which includes sending | disk | idle | taken by the host |
|---|---|---|---|---|---|
| peer 0 | 7 | 21 | 3 | 25 | 45 |
| peer 1 | 10 | 20 | 3 | 65 | 3 |
| peer 2 | 9 | 20 | 3 | 62 | 6 |
| the mean worker | 26 | 10 | 0 | 59 | 5 |

The peers mostly waited, for peer 0. While it was frozen or dead, the median report took 0.31 to 0.40 s.

## 4. Which windows does the judge wait for among machines that have noise of their own?

On one machine, 32 real workers had a straggler, a hot key and a slow link named in 1.9 to 2.1 s. But they share one host's noise, and a rival or lost packets cannot strike one of them. No run on machines has ever kept its events, so a change to the judge could not be tried against real noise without a new cluster.
The judge's rules for crowds begin at 32 workers, so 48 machines are enough. Four jobs of 100 s at a low rate of events leave bundles that can be replayed.

**At c96dcd88,** with `--rate 2000 --healthy 36 --faults 4 --fault-seconds 8` and seeds 101 to 104, which cost 10 core-hours. The hosts were calm: the mean worker lost under 1%, and only two were ever ill.
All 16 faults were named for good, in 1.5 to 2.6 s. In 12 of the 14 that were not frozen, the culprit was the first suspect one window before it was the verdict, and it was confirmed one window after. So on calm hosts the judge waits for one window. The rest of the 2.7 s at full size presumably comes from noise.
Rests of 8 s were too short for the grader, which took the last fault's backlog for the usual latency, and so called three faults harmless.

## 5. Do the changes hold together on separate machines, at the full rate of events?

The changes to the judge, to early answers and to the passing over of starved peers were each tried alone, in virtual time or on one machine. Only separate machines have hypervisors that take time, a rival on one worker, and lost packets. 48 workers should show a fault of their combination before 400 are paid for.

**At 8b4bfa11,** once, with `--seed 7351 --healthy 45 --faults 8 --peer-losses 2`, they did. The mean worker lost 8% of its time to its host, and one peer 25%. All eight verdicts were right for good in 1.0 to 2.2 s, and confirmed in 3.0 to 4.2 s. Five stretches of 2 to 4 windows had an unconfirmed lead about a machine that was losing half of its time. Reports took 0.18 s at the median.

## 6. Where does the time go at full size after the changes?

Among 400 machines some are ill in every second, each peer takes 50 MB/s over 400 connections, and a frozen worker's neighbours drain for seconds. The rig in virtual time imitates the first, and was used for tuning, so it cannot grade the result. The run needs the machines of the starting point, and a seed that nobody has seen.

**At 8ebf7e1a,** once, with `--seed 27011101 --healthy 70 --faults 20 --peer-losses 4`, TLS and three zones. The job ran at 60.0M events a second, and nothing was shed or dropped. It recorded 32,769,341,292 events. The reports held 32,769,327,650, which is no fewer than were acknowledged. No report lacked a worker that ran. **The hosts were calmer than at the starting point:** the mean worker lost 2.5% of its time, and no peer over 7%.

| from the onset of 20 harmful faults | median | 90% | last | the limit |
|---|---|---|---|---|
| the first suspect is right for good | 1.59 s | 1.82 s | 1.96 s | |
| the verdict is right for good | **1.73 s** | 2.28 s | **2.71 s** | 1.2 s |
| the same, for two frozen machines | | | 1.72 and 2.03 s | 1.7 s |
| it is confirmed for good | 3.56 s | 3.98 s | 4.66 s | |

Four of those faults began as a peer was killed or frozen, and were named in 1.2 to 1.7 s. Seven stretches of one or two windows had an unconfirmed lead about a machine that no fault had struck, and each of those was losing time to its host. One hot key stayed confirmed for two windows beyond the five seconds that the grader allows after its end. One answer during packet loss was `stalled`. No restart of another machine was advised.

| ms from the close, in 59 healthy windows | half | 90% | last | the limit |
|---|---|---|---|---|
| A machine's last segment is on two disks | -17 | 6 | 32 | 100 |
| The peers know that all have delivered | 101 | 158 | 188 | 104 |
| The window is sealed | 134 | 177 | 210 | 116 |
| The path is walked and added up | 264 | 291 | 410 | 158 |
| It is judged and published | **301** | **356** | **487** | 182 |
| A reader has it | 260 | 314 | 449 | 184 |

The workers' clocks and the reader's are some 40 ms behind the peers', which is why a segment seems stored before the close, and a report read before it is published. The row for publishing is the one to believe.

| percent of the time | computing | kernel, which includes sending | disk | idle | taken by the host | MB/s in |
|---|---|---|---|---|---|---|
| peer 0 | 9 | 21 | 2 | 62 | 7 | 44 |
| peer 1 | 8 | 20 | 2 | 66 | 4 | 45 |
| peer 2 | 8 | 18 | 2 | 70 | 2 | 45 |
| the mean worker | 26 | 10 | 0 | 62 | 3 | 2 |

**Why the last were last.** The tail from 90% of the machines to the last is 26 ms. Four of the five that were most often last lost no more than 1% to their hosts, so it may be only their clocks. The peers mostly wait, for the walk's 13 or 14 rounds of questions, which take 107 ms against a limit of 30.

### How much of that is the hosts'?

ab6f0911 then played the first ten faults of the same plan on the same machines. **I fetched its records about half a minute too early, and gave the machines back.** So the workers' logs are lost, with the count of events, the harms, the stolen time and the exact start. The reader's record covers 288 s. I took the start from the share of events in the job's first window, which is good to about 0.1 s.

| the same ten faults, one run each | ab6f0911 | 8ebf7e1a |
|---|---|---|
| the verdict is right for good: median; last | about 2.3 s; 4.0 s | 1.9 s; 2.5 s |
| the frozen machine | about 1.8 s | 2.0 s |
| healthy windows that name a slow worker, of 69 | 63 | 4 |
| close to the reader, in healthy windows: median; last | 0.22 s; 0.36 s | **0.26 s; 0.45 s** |

So **most of the fall from 3.9 s is the hosts',** and on these machines the code gained about 0.4 s. The old code also confirmed two machines that no fault had struck, and advised to restart one. They may have been ill, and the hosts may have been noisier in those minutes. Reports were 40 ms later with the new code, which one pair of runs cannot tell from the hosts' drift.
The evidence for hosts as noisy as the starting point's is [the rig in virtual time](next-in-line.md), from 3.0 s to 2.0 s on the same events, and [the runs with a starved peer](starved-peers.md).

The two runs cost 147 core-hours.

## What stands in the way

| row | now | goal | what is left, and the measurement |
|---|---|---|---|
| The verdict on 400 machines | 1.73 s; 20 of 20 in 3 s | 2.0 s; 90% | A fault waits for the first window that it mostly fills. In 16 of 20, the window of its onset was still an all-clear or `unknown`. [A looser check on its slices](the-first-window.md) named short blips. |
| The same in the noisier rig | 2.0 s; 84 of 94 in 3 s, and 93 in 10 s | 90%; all | [Slow links](next-in-line.md), at 7 of 11. |
| A frozen machine | 1.7 and 2.0 s | 2.5 s | The 1.5 s of silence. [A worker that was already blocked](a-frozen-machine.md) took up to 5.8 s. |
| One starved peer | 0.22 to 0.37 s; worst 0.4 to **4.0 s** | 0.35 s; 0.7 s | [In the worst run a second peer gave way too](starved-peers.md). A fix followed, and has not run on machines with such peers. |
| Two starved peers | 0.8 s on one machine; **6.6 to 44 s** on several | 3 s | Every event needs a second disk, and shedding begins late (2160). |
| 16,384 workers | 0.50 to 0.54 s; the answer in 1.9 to 2.7 s | 0.5 s; 2.5 s | [Judging is serial](the-largest-job.md), at 99 ms. These runs kept their data in memory, as one disk cannot take twelve peers' writes. |
| 2,000 jobs | 1.4 to 2.1 s, with **416 to 543 refused** | 2 s | [Six event loops carry about 1,500 jobs](a-full-fleet.md). |
| The answer after an outage | **6.4 s** after 190 s | 5 s after 240 s | [One run](a-full-fleet.md), and none of 240 s. |

After the last change to the peers, 48 fresh seeds of each of eleven kinds of simulation passed, from 7711000. So did twelve of the soak's fault scenarios, drawn at random and without their limits on delay, and both tests of an upgrade from ab6f0911.
