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

Its hosts turned out calmer than those of the starting point. So a second question followed on the same machines: how much of the gain is theirs? ab6f0911 played the first ten faults of the same plan.
