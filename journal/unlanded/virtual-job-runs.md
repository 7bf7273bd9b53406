The work that this entry describes is not in the product.

# Runs of the virtual job on separate machines

Every run since the load was [made harder](../synthetic-load.md), in order, all with TLS and a new cluster. The machines are AMD EPYC virtual ones whose speeds differ by up to
twice. Their disks take 1.2 GB/s. Their network is a user-space tunnel on their own cores, which carried at most 490 MB/s into one machine, and took 0.75 of a core for 100 MB/s from 400 connections.

## A peer loses power at 60M events/s, at `a583ed2`

Four 8-core machines played 400 workers, each with connections of its own, against three 4-core peers. One lost power for 25 s.

| each survivor's `--segment-bytes` | close to report: before, at the loss, at worst | reports |
|---|---|---|
| 3 GB, which is 20 s of its intake | 1 s, 8 s, 58 s, and it never caught up | 64 of 87 whole, and 22 not yet published at the end |
| 18 GB | 1 s, 6.2 s, 8.7 s; current again 38 s after the loss | all 109 whole |

We had asked for 5 GB in the first run. The peer cut that to fit its disk, and kept 3 GB for reports that took 3 MB. One survivor then turned segments away 283,000 times, and the shippers'
CPU doubled. So the collapse that was known at this load is, at least in part, a full disk budget: once reports are 20 s late nothing can be evicted, and what is refused makes them later still.

## One job of a billion events a second

Twenty-eight 8-core machines played the job against 24 4-core peers. Each run had a 3x straggler every 10 to 13 s.

| commit | workers, events/s | length | close to report: median, worst | peers' own cores |
|---|---|---|---|---|
| `f7a3bfa` | 7,000, 1.05G | 40 s | **the first after 19 s, and then one every 4 to 6 s** | 15 |
| | 2,000, 300M | 20 s | 1.8 s, 3.3 s | 5.5 |
| | 3,500, 526M | 20 s | 6.3 s, 8.0 s | 9 to 14 |
| `ee8c6c1`, with every step logged | 3,500, 526M | 20 s | 6.1 s, 7.2 s | |
| | 7,000, 1.07G | 15 s, no fault | **17 s, 20 s and growing** | |

The data path took it all, at 2.9 bytes an event. Reports did not come even once the peers were idle, so we logged every step of a window. These are seconds from its close:

| | whole on its holders | sealed | analysis begins | surveys are in | walked | published |
|---|---|---|---|---|---|---|
| 3,500 workers | 0.9 | 1.2 | 4.1 | 4.4 | 5.0 | 5.1 |
| 7,000 | never on one; 2 to 3.5 in the first windows | 6.8 | 12.9 | 14.8 | 15.6 | 15.8 |

- **Only two windows were analysed at once.** The bound was 64M events a peer, which dated from slices that were decoded whole. Each window takes 1 to 3 s from its first question, so the queue never cleared.
- **Every holder seemed slow.** A slice of 300 MB takes over a second to arrive, and sources called any holder slow after a second. They spread the slice over three, so none could survey it
  ahead, and each had to read it back and fetch the rest: 350,000 segments and 44 GB in the first run.

Both were mended: windows are now analysed as far as memory allows, and a holder is slow only beside the others. The next runs had every step logged, and 6,700 workers.

| commit | 4-core peers | events/s | length | what happened | peers' own cores |
|---|---|---|---|---|---|
| `145c062` | 24 | 1.0G | 45 s | 12 to 14 s late from the start. It shed 7 slices of 10, and then reported in 2.4 to 4.2 s. 16 of 46 were whole. | 23 to 26 before shedding |
| | the same, a second job | 1.0G | stopped at 55 s | **10 to 20 s late even while it shed.** Skipped windows fetched whole slices only to count them, and the last job's pins ran for 100 s. | 24 |
| `79a401f` | 48 | 1.0G | stopped at 50 s | 8 s late at first, and 3.5 s by the eleventh window, all whole. It then shed 3 to 7 slices of 10, and stayed at 2.7 to 4.1 s. | 25 to 29 before shedding |
| | 48 | 525M | 40 s | All whole; 2.1 s at the median and 4.0 s at worst. | 7 to 10 |
| the same, built without shedding | 48 | 1.0G | stopped at 60 s | **9 s late at first, and 20 s by the thirtieth window.** | 20 to 30 |
| `79a401f` | 48 | 527M | 300 s | All 301 whole; 2.3 s at the median and 3.8 s at worst. | 9.8 |

**A wrong guess.** The third run seemed to be clearing its backlog when shedding began, and shedding did not make its reports any sooner. So we took the shedding to be needless, and
built without it. That run fell behind: its slices were whole only 4 s after the close. Peers in a burst then seemed slow, questions moved to the other holder, and slices were
surveyed twice. So these machines are at their edge at 1G, and on which side differs from run to run. The shedder's thresholds have since been made to scale with a job's usual delay, which we have not run here.

**Why not 2 s.** With 24 peers each takes 240 MB/s, half of the tunnel's best, and is in a burst most of the time. Twice the peers halve that, but not the burst: 290 MB at one peer is 0.6 s
at the tunnel's best and was 1.5 s or more. The walk adds 0.8 s in ten steps that follow each other. Only splitting a slice among peers shortens the first.

**Why not 12 cores.** At 527M an event costs the peers 18 ns, which is 3.2 ns for each byte that they take. A bare receiver needs 0.64 with TLS. We did not profile these peers; fresh pages and system calls are known to be dear on such machines.

## One-core peers, at `79a401f`

The manual in `work.patch.xz` has the table. Each size was one cluster, which took its loads in the order given there, except that the one that shed came second. The run of 527M went on beside them, on other machines.

- 0.3.0 carried 5M events/s a peer with a third of the core spare, and fell behind at 7.5M. Now 10M leaves nearly half, and three peers held 15M each.
- Sixteen jobs on 48 peers, at the same 10M each, were late though the peers were only 61% busy. One report was also incomplete, and one source had 0.3% of its events refused. We did not find the cause.
  A window of 48 peers waits for the slowest of ten holders twice over, and sixteen jobs' bursts collide by chance, but that is a guess.
- One job of 1,000 workers shed on 12 peers, at 12.5M each.
