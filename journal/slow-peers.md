# Slow peers, and a slow cluster

**Problem.** A dead peer is easy to do without. One that runs for 10 ms in every 100, as under a CPU quota, answers everything and
made reports 2.9 to 4.0 s late at 400 workers, against a limit of 3. And every remedy for one slow peer, which is to have another do
its work too, does harm when all are slow. We logged each step of each window on every peer, and merged the logs. All runs shared
the machine with other work, at load averages of 13 to 40 on 32 cores.

## One starved peer

We suspected the ledger's slow leader, the fence, and sources that went on using the peer. Together they cost under 0.4 s. The rest was:

1. **Its pings looked fine.** A ping goes 200 ms after the last reply, which came just as the peer woke. So the next arrived as it woke
   again, and took 10 to 16 ms. It kept its turn at every third window, and each of that window's eleven rounds cost it 100 ms.
2. **Standing in made things worse.** A slice frees what it has decoded once it is walked. The second and third assembler followed the
   first through the walk, and had each slice decoded again, one after another.
3. **Slices were forgotten in mid-analysis**, 1.5 s after their last question, while the window waited for the slow peer's.

Jitter would have broken the lock-step of the pings, but would not tell the slow peer itself, to which all others seem equally far.
So each peer times a 20 ms timer of its own, and says in its pings for what part of the last 0.4 s it was late. One that is late half of
the time, and three times as much as another, is passed over by all, itself included. A holder now keeps a slice's answers, and
keeps the slice until its window is published.

| worst report, in s, of each run | leader slow | follower slow |
|---|---|---|
| before | 3.95 | 2.66 |
| after | 1.55, 1.43, 1.64, 1.81, 1.67 | 1.21, 1.41 |

The ledger's leader stayed where it was. Its commits then took up to 0.1 s, which seemed not worth an election. [It now moves](starved-peers.md).

## All peers slow

With 10,000 workers, their sources and three peers on four cores, about twice what those can do, pings took over 250 ms. Each peer took the
others for gone. All three decoded every slice, and a fence that went ahead on two lists copied what the third had all along. With enough CPU
the same job copied nothing, so sources do not turn to the third holder too early, as we had guessed.

Now a ping is overdue at four times what the *quickest* other peer has lately needed, a fence waits that long for a healthy holder's list, and a
question is not hedged while most peers have been as long over theirs. Runs of 20 s, old and new side by side, swapping cores:

| | segments copied, of 5.2 to 5.6M stored | questions hedged | reports |
|---|---|---|---|
| before | 1.29M, 0.79M | 165, 174 | 17, 14 |
| after | 0.38M, 0.28M | 77, 91 | 16, 15 |

So there is less waste, but no more reports: the sources took half of the CPU. The hedges that remain follow pings that really stall.

We also let the stand-in's delay follow how long recent windows had taken. When a cut link then made reports 6 s late we blamed that, and tied
the delay to the pings instead, which is simpler and cannot feed on itself. The reports stayed late, and the old binary's were too: see below.

## What bounds a catch-up

On a machine with idle cores, nothing was wasted: a minute's backlog was cleared with no hedge, copy or second decoding in the windows that we
read. But a window's walk is ten steps in a row, 0.5 s in all, and only two windows of that size were let in at once.

| | windows at once | cleared in |
|---|---|---|
| 400 workers, dead for a minute, 16 cores | 2, then 3 | 40.0 s, then 23.0 s |
| 100 workers in lock step, paused for a minute, 8 cores | 4, then 8 | 13.2 s at a load average of 44, then 9.6 s at 20 |

Each is one run; later ones, with another engine and compilers on the same cores, took 44 and 32 s, and 12.5 s. The third window cost about 0.2 GB on each peer. We did not reproduce the 118 s of a machine with a load average of 61; the waste
described above is its likely cause.

## A cut link froze the ledger

With only the link between the leader and one follower cut, that follower's peer saw a quorum without its member, and after 10 s had it
removed so as to rejoin. The leader's etcd then stood still until its connections to that member had closed, up to 10 s later. Reports were 4.9 to
9.9 s late in seven runs of eight. Rejoining could not have helped, so a running member now waits until its peer reaches both others: 0.6 to 1.7 s in eight runs.
Removing an unreachable member for another reason presumably still has this cost.

## 128 idle jobs

They fell behind by a second every two. Two thirds of the loop's time went to sorting all slices in memory after each answer, to see whether one
should go. That is now done four times a second, or when over the budget, and 256 jobs keep up, on 0.5 to 0.8 cores of each peer.

## Memory that kept rising

In the soak, `mallinfo2` showed 9 to 16 MB in use while the process grew from 60 to 141 MB in three minutes. glibc gives threads their own heaps,
and each kept the peak of whichever large task it had once run. Four soaks from one seed:

| the peer's memory, in MB, from the fourth to the eighth minute | |
|---|---|
| as it was | 128 to 154, and 174 by the fifteenth |
| `malloc_trim` every 5 s | 79 to 119 |
| that, and a low trim threshold | 61 to 92 |
| that, and four heaps instead | 39 to 71 |

We took the last, trimming every 10 s. It also about halved a peer during a catch-up at 400 workers, from 2.1–2.3 GB to 0.8–1.5, and cost no CPU
that showed at 10,000 workers. What is in use then still rose, from 21 to 39 MB in 30 minutes. That is the pace at which the ledger's recent
changes filled their 32 MiB, so they are now also limited in proportion to its contents.

With its ledger member, the largest peer then peaked at 142, 147 and 163 MB in the thirds of a 30-minute soak, against 266, 297 and 324 before. We did
not find out whether the last rise is the peer's or etcd's.

The `overload` scenario now fails in two runs of three, though its peaks fell from 1.4–1.9 GB to 0.9–1.5. Once the last third's peak was 1.46 times
the second's, where 1.25 is allowed. In two traced runs memory went up and down with the slices under analysis, 7 to 39 of them, and fell back
afterwards. Analysing fewer windows at once while answers queue for the CPU should steady it, and has not been tried. In the other failure nothing was dropped,
so the scenario had no overload to judge.
