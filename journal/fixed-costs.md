# The costs that do not grow with events

An idle cluster took 0.22 cores, of the 0.5 that 60M events a second may have. Its cost is its wake-ups. The remedies came from [a first trial](#the-first-trial), and were redone on the present code.

These three clusters ran side by side on three cores of a busy machine, for three periods of 5 s.

| idle | peers' cores | their wake-ups a second | etcd's cores | its wake-ups |
|---|---|---|---|---|
| before | 0.066 to 0.074 | 1,005 to 1,069 | 0.146 to 0.157 | 3,490 to 3,652 |
| gRPC; etcd's heartbeat at 100 ms, a timer slack and a P-256 key; the shortest periods on ticks | 0.048 to 0.055 | 755 to 788 | 0.063 to 0.074 | 1,381 to 1,457 |
| and every timer of 100 ms or more on a tick | 0.032 to 0.035 | 458 to 462 | 0.062 to 0.070 | 1,339 to 1,379 |

`ledger_load_bench --jobs 300 --peers 3 --report-bytes 1000`, one run each on the same cores, shows gRPC and group commit together:

| | commit: median, 99th percentile | failed | the leader's cores |
|---|---|---|---|
| before | 198 and 564 ms | 280 | 0.65 |
| now | 14 and 26 ms | 0 | 0.26 |

With the longer heartbeat, `ledger_faults_bench --seed 31 --seconds 70` made 36 faults and lost no write. A paused leader stopped writes for 0.8 s at most, as before. Restarting all three stopped them for
1.3 s at the median and 2.3 s at worst, where earlier runs had 1.9 s at worst.

## What differs from the first trial

- **The audit needs a list of keys from each transaction**, and etcd refuses to write one key twice in a request. So each place in a group has its own key for that list.
- **Only a peer's timers are rounded to ticks.** A job's processes wake together on the wall clock, so that workers in lock step pay for it once. Rounding would have scattered them.
- **A timer never rings early**, and all those of one tick share one of Asio's. Rounding happens in the real loop alone, so it moves nothing in the simulation, and can begin at 100 ms and so take in each question's watch.
- **etcd's database is still committed every 100 ms.** Half a second gained 0.009 cores when idle, and would let five times as much build up in etcd's buffer under thousands of jobs. That was not measured.
- **The roll lends a peer's health**, where each question copied it several times.

## The first trial

The rest is the record of that trial, on older code. Its work on the judge and on many small jobs has since been done in other ways, which have their own entries.

### The problem

With no job at all, three peers and their etcd members took 0.3 to 0.4 cores, of the 0.6 that 60M events a second may have. At 1,000 events a second from each
of 400 workers they took 0.7 to 0.8, and 10,000 small workers fell behind.

All figures are from four cores of a 32-core AMD EPYC virtual machine at a load average of 60 to 130, from `schedstat` over 6 to 12 s, one run each. The same
binary varies by a third from minute to minute there, so the wake-ups, which vary by a few percent, are the better measure.

### The outcome

Run in turn with 0.3.0. The other changes to the engine, sealing and delivery count too.

| cores of all peers and etcd | 0.3.0 | now | goal |
|---|---|---|---|
| no job | 0.23, 0.35 | 0.14, 0.16 | 0.2 |
| `bench/load/run.py --workers 400 --rate 1000 --duration 15` | 0.67, 0.47 | 0.35, 0.30 | |
| 128 jobs of 8 workers | 2.7 | 1.7 | 1 for 256 |

### The roofline

On this machine a thread's wake-up costs 70 to 110 µs, mostly in `finish_task_switch`, whatever it then does. So an idle cluster's cost is its wake-ups. Failures
must be found as quickly as before, which fixes the events: a probe of stalls every 25 ms, 40 pulses and 10 pings a second from each member's peer, and 10 heartbeats and 18
linearizable reads in etcd. At one wake-up for each tick and message that is about 550 a second, or 0.05 cores. We are at 1,400. Most of the rest is Go's
scheduler, which wakes three to five threads for each event.

### An idle cluster

| each on top of the last | wake-ups a second: etcd, peers | cores |
|---|---|---|
| before | 3,085, 893 | 0.39 |
| gRPC on kept connections, in place of the JSON gateway | 3,085, 962 | 0.33 |
| peers' timers on one grid of 25 ms | 3,156, 672 | 0.25 |
| etcd's heartbeat at 100 ms, a timer slack of 1 ms and a P-256 key; the remaining timers on the grid | 1,107, 409 | 0.13 |

Three bare members, with no client, tell etcd's settings apart:

| threads, heartbeat, slack, database commit | wake-ups | cores | |
|---|---|---|---|
| 2, 50 ms, 50 µs, 100 ms | 1,886 | 0.15 | before |
| 2, 100 ms, 50 µs, 100 ms | 1,316 | 0.11 | The election time-out stays at 500 ms. |
| 2, 50 ms, 1 ms, 100 ms | 1,169 | 0.12 | Go's monitor thread naps 20 µs at a time, and the slack stretches that. |
| 2, 100 ms, 1 ms, 100 ms | 874 | 0.077 | |
| 2, 100 ms, 1 ms, 500 ms | 750 | 0.068 | Chosen. |
| 2, 100 ms, 4 ms, 500 ms | 660 | 0.058 | The monitor also frees a thread that is stuck in a sync. |
| 1, 100 ms, 1 ms, 500 ms | 496 | 0.053 | Commits were as quick, but one page fault on a slow disk would stop the heartbeats. |

A fifth of a bare member's samples were P-521 arithmetic. etcd opens a new connection every few seconds to ask for versions, and makes its own certificate with that curve. Clusters
with credentials never paid this.

With the longer heartbeat, `ledger_faults_bench` stopped writes for 0.7 to 0.9 s when the leader restarted or was paused, as before, but once in 21 for 1.4 s. Two of 191 faults cost a second
round of recovery, against one of 497 in the earlier runs. Both were the known case of a restart during another member's rejoin.

Tried and taken back:

- *Pulses every 100 ms while a link is calm* would save 120 wake-ups. The links' test showed that a leader then learns later that it is needed.
- *A tick of its own for each neighbour's ping* cost 48 peers over a third more wake-ups.

Pings on one tick also exposed a fault. Peers that are paused together each hear, in their first ping, that the others have lost the ledger, and all take every turn. A peer now
sits out one round of pings after a long pause.

### Large reports

The choice was between moving the bodies out of etcd, which needs two more syncs before each commit and a new way to lose a report, and making their way through it cheap.
We built the second. gRPC is a thin layer on nghttp2 and protozero; grpc++ would have brought a code generator and threads of its own. A report of 163 KB is now
seen 11 ms after its commit begins, and etcd takes 0.01 to 0.04 cores more at 1,000 workers than idle, some of it for the manifests. That is the most that the first could gain, so it was not built.

A job's last report was read back with all of its 512 KB chunk, by the index and by every follower. It is now read alone.

### The serial part of a window

`engine_bench --workers 7000 --rate 10000 --seed 1`, under `perf`, in ms a window. The reports' digest is the same before and after, and at 16, 200 and 400 workers.

| | before | after | by |
|---|---|---|---|
| the judge | 594 | 94 | sorted vectors for instances and links; quantiles once and not for each finding; a whole is fitted only to the pieces beside it |
| adding up tallies | 100 | 12 | merging sorted vectors |
| adding up surveys | 76 | 47 | the same |
| reading the previous report | 63 | 5 | simdjson |
| the rows of workers | 42 | 10 | writing text, with no tree |
| freeing it all | 51 | 7 | |
| unpacking the answers | 93 | 87 | |
| all | 1,204 | 311 | |

The answers come to 50 MB, so touching each byte twice would take about 20 ms. Smaller answers are the next gain. Two more steps were quadratic: setting each accused instance beside its
like, and asking for each silent worker whether most are missing, which took 0.27 s a window when 10,000 fell silent.

With that, 10,000 workers at 200 events a second were reported 0.8 s after the close, and 1.5 s at worst, on 1.2 cores. The load for 5,000 a second needs eight cores, and was not run here.

At 1,000 workers and 25,000 events a second, five windows were sealed 57 to 71 ms after their close. Adding up the surveys took 9 to 19 ms, the ten steps of the walk 220 to 320, the judge and the JSON 17 to 54,
and the commit 4 to 12. So the walk is what is left of a report's delay.

A bound of 64M events a peer, from when slices were kept decoded, let only two windows of a huge job be analysed at once. It now goes by memory.

### Many small jobs

128 jobs of 8 workers took 2.5 cores after gRPC and the grid, and take 1.55 now. The goal of 256 on one core is missed by about three times.

| | gain at 128 jobs, by the profiles before and after |
|---|---|
| The scout asks once whose a slice is, and again only when a peer's standing changes. | 0.22 cores |
| The assembler looks every 100 ms only at jobs with a step due. | 0.11 |
| Judging a peer copies none of its strings. | 0.05 |
| The slice cache follows the jobs that changed. | 0.06 |
| Group commit, by nested transactions, at most every 20 ms after the first four | 0.1 to 0.2, against groups that formed only behind a commit in flight |

etcd's quota does not look inside nested transactions, so a group carries a put in the branch that never runs.

#### Fewer wake-ups

That left a window with some thirty questions, each through two threads. These are three runs of each build, in turn, of `bench/load/run.py --jobs 128 --workers 8 --rate 1000 --fault none`.
The changes were built together, and are told apart by the threads that they touch, over 3 s of each run.

| | wake-ups a second, before and after | cores, before and after |
|---|---|---|
| A report wakes only its own job's followers, where it woke all 128: the HTTP threads. | 7,800 to 9,600; 1,200 to 1,400 | 0.17 to 0.20; 0.09 to 0.12 |
| A small window's steps after the surveys run on the loop: the analysis threads. | 3,700 to 4,300; 300 | 0.38 to 0.46; 0.16 to 0.19 |
| The loop, which took that work over. It also cancels the time-outs of calls to itself, and copies no health for a question. | 4,000 to 4,500; 2,900 to 3,400 | 0.88 to 1.07; 0.92 to 1.16 |
| All peers and etcd, over the whole run | | 1.63, 2.26, 2.07; 1.96, 1.69, 1.98 |

The totals are within the noise. The sources' CPU, which no change touches, rose and fell with them, and against that the cluster went from 2.0 to 2.3 times to 1.9 to 2.0: about a tenth less.
So the goal is still missed by three to four times. 256 jobs and their load do not fit on four cores, with either build.

The steps on the loop were committed ("Take a small window's short steps on the loop") and then taken back: the loop also carries the acknowledgements, it was untested at 256 jobs, and the
gain was small. The other changes stay. In that variant, a step on the loop must never wait. So steps go to a thread as before while the crash record has a suspect, or memory is short. Surveys and the report always do.

The wrong guess was that wake-ups were most of the cost. Half of them went, for a tenth of the CPU. The loop's profile is flat: 20% sending, two thirds of it replies to sources and peers, 10% taking
segments in, 7% the walk, and 4% each for adding up surveys, the scout and freeing slices. The goal needs fewer segments and syncs for a small job, such as longer slices.

Not done:

- *Analysing a small window in one task on one peer.* With three peers it must fetch a third of the slices, and those that it looks up, and their holders would read them from disk. We did not expect that to beat the calls that it saves.
- *Putting each question's 100 ms watch on the grid of timers* was built and taken back. It was not measured alone. It changes the simulation's timing, and two more seeds in 1,000 and one test of shedding then failed.

With the load's default fault, all 128 jobs have an incident at once, and the disk threads take 0.3 cores in place of 0.2. Those reads are probably the pins'.

In `analyze` of 1,000 small workers, writing reports takes 21% of the time. The judge is 18 of those, spread over links (6), work (3) and much else, so nothing was changed there.

### More peers

One job of 64 workers, with all peers on the same four cores:

| peers | a peer's own threads | close to report: median |
|---|---|---|
| 3 | 0.029 cores | 0.07 s |
| 48 | 0.022 cores | 0.11 and 0.14 s |

A quarter of that 0.022 was the status, which took the median of all clocks for each peer that it listed, and now takes it once. The rounds of a window do not depend on the number of peers, but 48 of
them sync each report to one disk here and share four cores, so this does not show that reports are no later.
