# Performance of the eager engine

This was the manual's page for release 0.4.0, before the [lazy engine](lazy-engine.md), ranges and shedding.

The load is the [virtual job](../src/synth/README.md#the-virtual-job), with new data in every run and another 3x straggler every 9 or 10 s. Every event is counted, and misses are in bold.

## Release 0.4.0

Three peers took 400 workers at 60M events/s on an idle 32-core AMD EPYC virtual machine. Each column has the range of three runs of `bench/load/run.py --turn 9 --duration 27`,
the second with `--finished-worker`. All reports were complete, and none named anybody wrongly.

| | all workers run | one worker's process has exited | goal |
|---|---|---|---|
| window's close to its report: median; worst | 0.33 to 0.36 s; 0.5 s | **6.3 s; 6.6 s** | 1 s |
| a fault's onset to the lasting right answer: median; worst | 1.9 to **2.2 s; 2.3 s** | **8.1 to 8.4 s; 8.7 s** | 2 s |
| CPU of all peers and etcd | 1.8 to 1.9 cores | 1.9 to 2.0 cores | 3 |
| memory of the largest peer | 0.6 GB | 1.45 to **1.51 GB** | 1.5 GB |

In the second case every window waits for the worker to [return](../docs/guarantees.md), and is held in memory meanwhile. [Flink](earlier-measurements.md#flink) and [MPI](earlier-measurements.md#mpi) have the times for small real jobs.

The sections below were measured before 0.4.0, at `ee533c9` unless another commit is named.

## One machine

Three peers, their etcd members and the load share a 32-core AMD EPYC virtual machine with AVX-512, over loopback, and one disk that takes 4 GB/s of
synced writes. Other work ran beside them. Both copies of every event are synced.

```sh
bench/load/run.py --turn 9 --duration 450                  # at 2f19cfd
bench/load/run.py --turn 9 --duration 450 --workers 1000
bench/load/run.py --turn 9 --duration 27 --upset kill      # or pause, --silent-worker or --tls; two runs of each
```

| | 400 workers, 60M events/s | goal | 1,000 workers, 150M events/s | goal |
|---|---|---|---|---|
| window's close to its report: median, p99, worst | 0.33 s, 0.43 s, 0.54 s, of 450 | 1 s | 0.72 s, 1.16 s, 1.45 s, of 450 | 2 s |
| the same at worst, with a peer killed; paused | 0.9 s; 0.8 s | 3 s | 1.5 s; 2.2 s | 4 s |
| CPU of all peers and etcd | 1.8 cores | 3 | 3.8 cores | 8 |
| the same with TLS | 1.9 and 2.2 cores | | 3.8 and 4.6 cores | |
| memory of the largest peer | 0.8 GB | 1.5 GB | 1.9 GB | 2.5 GB |
| the same with a peer killed or paused | 1.0 GB | 1.5 GB | 2.0 to 2.3 GB | 2.5 GB |
| the same with a silent worker | 1.1 and 1.2 GB | 1.5 GB | **2.52 and 2.74 GB** | 2.5 GB |
| bytes an event, for each copy | 2.66 | 4 | 2.82 | 4 |

The reports held exactly the events recorded. With a silent
worker the first report waits out the grace, and takes 7 to 8 s. In one run with a pause, 0.007% of the events were reported but not acknowledged.

**A starved machine gives late and partial reports.** At 1,000 workers the three peers write 820 MB/s. These runs were worse:

| where | complete reports | close to report: median, worst | memory |
|---|---|---|---|
| 1,000 workers on a disk that sustains 400 to 800 MB/s; four runs of 30 s at `99994be` | **25 of 36, 29 of 31 twice**, and 31 of 31 | 0.9 to 1.2 s; **15, 12, 11** and 1.1 s | 1.4 to 1.6 GB |
| 1,000 workers for 900 s at `99994be`, on 14 cores at a load average of 50; the load itself fell 28 s behind | **513 of 902** | 1.0 s, **88 s** | **3.7 GB** |
| 400 workers for 900 s and 324 s, on six cores shared with other work; the load fell 13 and 8 s behind | **742 of 903; 263 of 325** | 0.4 and 4.0 s; **8.1 s** | 1.3 GB |

At 1,000 workers, give each peer a disk of its own, or use [more peers](#one-core-peers).

### Hard cases

The goal is 10 s. These are the worst of three runs of 18 s, at 400 workers unless stated, on an idle 32-core AMD EPYC virtual machine without AVX-512. All reports were complete.

| case | options | events/s | cores | memory | close to report |
|---|---|---|---|---|---|
| paths that never merge | `-- --islands 4` | 60M | 1.9 | 0.5 GB | 0.6 s |
| seconds of backlog on every link | `-- --backlog 3s` | 53M | 2.8 | 1.1 GB | 1.0 s |
| 80 ms between two halves | `-- --between-halves 80ms` | 53M | 2.0 | 0.7 GB | 1.5 s |
| telemetry 5 s late | `-- --delay 5s` | 60M | 1.5 | 0.6 GB | 5.5 s |
| 2,500 small workers | `--workers 2500 --rate 10000` | 25M | 2.4 | 0.6 GB | 1.1 s |
| fifty jobs at once | `--jobs 50 --workers 8 --rate 10000` | 4M | 2.7 | 0.1 GB | 0.3 s |

## One-core peers

Each peer has a one-core AMD EPYC virtual machine and its own disk, with TLS and a user-space network tunnel on that core. The machines' speeds differ by
up to twice, and their hosts withheld 1 to 17% of their time. Eight 8-core machines play the jobs with `bench/load/run.py --part`. Each row is one
30 s run of a new cluster, and *busy* is the whole machine's CPU, as the mean and the most of any peer. The last column is an earlier run, at `ab8e186`, on other such machines.

| peers | jobs × workers | events/s | busy | close to report: median, worst | earlier: close to report |
|---|---|---|---|---|---|
| 3 | 100 | 15M | 43%, 46% | 0.3 s, 0.7 s | |
| 3 | 150 | 22M | 55%, 59% | 0.4 s, 1.7 s | |
| 6 | 200 | 30M | 39%, 53% | 0.5 s, 0.9 s | |
| 6 | 300 | 44M | 54%, 64% | 0.8 s, 1.8 s | |
| 12 | 400 | 59M | 37%, 47% | 0.6 s, **1.8 s** | 0.6 s, **1.2 s** |
| 12, one killed | 400 | 60M | 45%, 59% | 0.9 s, 2.1 s | |
| 12 | 600 | 90M | 69%, 80% | **falls behind** | 1.1 s, 3.1 s |
| 24 | 800 | 120M | 42%, 63% | 1.5 s, 3.5 s | |
| 24 | 2 × 400 | 121M | 44%, 62% | 1.1 s, 3.6 s | 0.6 s, 1.5 s |
| 32 | 1,000 | 151M | 44%, 61% | 2.1 s, **6.0 s** | 1.5 s, **2.8 s** |
| 32, one killed | 1,000 | 151M | 45%, 64% | 2.4 s, 3.8 s | |
| 48 | 1,400 | 210M | 45%, 63% | 4.3 s, 8.0 s | 2.4 s, 4.6 s |
| 48 | 4 × 400 | 237M | 64%, 80% | **falls behind** | 0.8 s, 1.4 s |

Twelve peers carry 400 workers and 32 carry 1,000 with a third of every core spare, though their reports are later than the 1 s and 2 s
that larger machines manage. No peer took more than 1.5 GB. Wherever the cluster did not fall behind, all reports were complete and counted
every event.

## A real job on 890 machines

The [real synthetic job](../src/synth/README.md#the-real-job) ran at `b9d3933` on 890 virtual machines, all but four with one core, against three 8-core peers with
TLS. Every 20 s came another fault: a 3x straggler, a link 100 ms slower, or a 4x hot key. One peer was killed halfway. The options were
`--rate 5000 --load 0.15`, since each machine's tunnel takes much of its core.

| | 890 workers, one a machine | 1,000 workers, so 110 machines with two |
|---|---|---|
| events a second | 5.1M | 5.7M |
| complete reports | 141 of 141 | 123 of 127: up to 36 workers were missing as the job began |
| close to report: median; at the kill; in the first window | 0.4 s; 1.3 s; 4.4 s | 0.5 s; 1.1 s; **10.6 s** |

## What limits it

Capacity grows in step with one-core peers, at 5M events/s each with a third of the core spare, and about 7.5M at most. At 48 peers that held in only one of two runs. The highest
load held is 237M events/s, as four jobs, and 212M as one.

A slice goes to one peer and is surveyed by one thread, so a larger job's reports take longer however many peers there are. That is what
breaks first. Give the peers of a job of 1,000 busy workers or more several cores each. At 2,000 workers, bursts
also reach the [limit](../docs/reference/limits.md) of 67M events a slice, and the excess is refused.

A job of 10,000 workers at the same rate would make 1.5G events a second. By proportion, that is 50 to 60 cores and 8 GB/s of synced
writes, so about 100 peers at 80 MB/s each. But each slice would be a 400 MB burst at one peer, and 150M events and 1.7 GB for one thread,
which takes seconds. It would need slices split by worker among threads or peers.

## Other figures

| what | where |
|---|---|
| the cost inside a job | [the client library](../bench/client/README.md), [Flink](../adapters/flink/README.md), [MPI](../adapters/mpi/README.md) |
| `holdup analyze` | [traces](../bench/engine/README.md#analysing-files) |
| TLS | [the wire](../bench/README.md#parts) |

## Faults on separate machines

Three peers with TLS and two recorders ran on 2-core AMD EPYC virtual machines, at `ee533c9`, with 40 workers and 4M events a second. Traffic went through
tunnels, and the faults came from outside the machines. Every promise was kept, and every report replayed to the same bytes.

| faults | reports | partial | slowest |
|---|---|---|---|
| Nine minutes of 32 random faults, one at a time | 541 | 0 | 1.4 s |
| Three power cuts of all peers at once, of 20, 2 and 8 s | 111 | 6 | 23.0 s |

The 32 were 14 partitions (whole, one-way, between two peers, and from the sources), 4 pauses, 6 power cuts that dropped unsynced writes (4 also emptied the disk),
3 disks held to 20 operations a second, and 5 links with delay and loss, or 2 Mbit/s. A cut of all peers cost on average 1.5 s of events that had not been
acknowledged, and the reports said so.

## Faults under load

From `tests/faults/run_faults.py NAME --seed 3` at `ee533c9`, on a 32-core AMD EPYC virtual machine with other work, and load averages of 10 to 42.
Peers and sources shared 14 cores in the scenarios under load, and six in the lighter ones. Every figure is one run.

The longest times from a window's close to its report, with a fault of 10 or 12 s, are below. `peak` is 400 workers, or 60M events a second.
In lock step the workers' paths never merge, which costs the most. No live worker was missing from any report.

| scenario | longest | limit |
|---|---|---|
| `peak_leader_killed` | 1.5 s | 3 s |
| `peak_leader_paused` | 1.5 s | 3 s |
| `peak_leader_cut_off` | 1.7 s | 3 s |
| `peak_leader_ten_times_slower` | 1.5 s | 3 s |
| `peak_in_lock_step_leader_killed` | 1.7 s | 3 s |
| `quarter_in_lock_step_leader_killed` | 1.1 s | 3 s |
| `peak_leader_killed_and_a_worker_silent` | 7.4 s | 10 s |
| `many_jobs_and_one_peer_failing` | 0.9 s | 10 s |

In the `peak` and `quarter` backlogs a peer has 1.9 GB for segments, a quarter of a minute's worth at peak, and a process of 80 workers has a 3 GiB buffer.

| scenario | until reports are within 3 s again | limit | partial reports |
|---|---|---|---|
| `peak_paused_for_a_minute` | 32.0 s | 60 s | 0 |
| `peak_dead_for_a_minute` | 21.9 s | 60 s | 2 |
| `quarter_paused_for_a_minute` | 5.5 s | 15 s | 0 |
| `quarter_dead_for_a_minute` | 4.8 s | 15 s | 2 |
| `quarter_in_lock_step_paused_for_a_minute` | 7.2 s | 15 s | 0 |
| `quarter_in_lock_step_dead_for_a_minute` | 6.8 s | 15 s | 2 |
| `many_jobs_make_up_for_a_pause`: 128 jobs, paused for 15 s | 9.0 s, or 14.1 s on six cores | 15 s | 0 |

In `overload` the peers needed 1.13 cores and got 0.38 for a minute. Of 81 reports 49 were partial, and the largest peer's memory peaked at 896, 1,061 and 1,083 MB in
the three thirds. Reports were within 3 s again 2.9 s after the overload ended, and became complete by themselves.

`cost_to_the_job` runs one thread at about 150,000 events a second, with a 1 MiB buffer and a 6 MiB ring. The thread never went to sleep, and the counters added up exactly.

| the analyzer is | the thread is slower by | the shipper takes | memory grows by | `holdup_open` takes | `holdup_close` takes |
|---|---|---|---|---|---|
| hung | 0.23% | 0.5% of a core | 7.6 MB | 3 ms | 2 ms |
| dead | 0.09% | 0.5% | 8.1 MB | 5 ms | 2 ms |
| refusing | 0.27% | 0.6% | 9.2 MB | 9 ms | 3 ms |

The thread records for only half of that time, and the shipper's share is of all of it.

`soak --seed 70725` ran for 30 minutes on two cores: 165 faults at 320,000 events a second, all 1,808 reports complete, and 1.4 s at worst. With 100 MB for raw events,
1,750 of them were replayed. In its thirds the largest peer with its ledger member peaked at 141, 167 and 169 MB of memory, and at 233 to 234 MB of disk.
