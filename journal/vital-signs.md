# Sampling vital signs

Times and record counts cannot tell a rival from a quota, a database or more work, so all got the same advice. The kernel can.

## Which thread is the worker?

Workers are often opened on one thread and run on another, and some move with every task.

| option | result |
|---|---|
| The thread that opens it | wrong for the common pattern of opening all workers first |
| A call by which the job says | jobs that exist make no such call |
| The shipper asks, once a slice, that the next record note its thread | nothing on the hot path, but a worker in a pool of two looks settled half the time |
| Each record compares the thread pointer with the last (chosen) | exact; a load, a compare and a branch that is never taken |

The thread's number comes from its CPU clock's id, so recording still makes no system call. glibc gives a new thread the memory, and so
the pointer, of one that has ended; the sampler forgets the pointer when the thread is gone. In five alternate runs, an event took 11.8 to 14.0 ns
with the library of 0.3.0, and 12.4 to 14.1 ns with the comparison.

## Cost

Hot, the reads add up to a few microseconds. The shipper makes them after 100 ms of sleep, when they cost this, in µs:

| `schedstat` | `getrusage` | `cpu.stat` | `/proc/self/cgroup` | `/proc/net/snmp` | `/proc/stat`, 32 cores |
|---|---|---|---|---|---|
| 20 | 6 | 10 | 33 | 58 | 79 |

So the last three are read once a window, a group's `cpu.stat` as seldom until it has a quota, and a thread's `stat` only when the process
has had a major fault. That left a lone worker, as an MPI rank is, at 0.072% of a core, over the goal of 0.05%; four workers took 0.030%
each. The analysis only sums signs over a window, so a process with under four workers is now sampled twice a window: 0.042%.

## Throttled time is not a share of time

The kernel sums it over cores, so four threads under a quota of 0.4 cores show 360%. With `T` throttled in a period `P` under a quota
`Q`, the number of cores is `(T + Q) / P`, and dividing by it gives the 90% for which each thread stood still.

## What real faults show

From `bench/incidents/run.py --signs`: the highest of the victim's workers, and of the others'. Times are percent.

| job, fault | CPU | run queue | throttled | stopped | runtime pause | major faults/s | retransmissions/s |
|---|---|---|---|---|---|---|---|
| Flink, none | 30, 31 | 15, 16 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Flink, quota | 17, 19 | 77, 6 | **69**, 0 | 0, 0 | 1, 0 | 0, 0 | 0, 2 |
| Flink, rival | 15, 16 | **76**, 9 | 0, 0 | 0, 0 | 1, 0 | 0, 0 | 0, 0 |
| Flink, SIGSTOP | 15, 20 | 8, 7 | 0, 0 | **72**, 0 | 0, 0 | 0, 0 | 0, 0 |
| Flink, full heap | 15, 15 | 2, 4 | 0, 0 | 0, 0 | **80**, 0 | 0, 0 | 0, 0 |
| Flink, poison record | **94**, 0 | 5, 0 | 0, 0 | 0, 0 | 1, 0 | 0, 0 | 0, 0 |
| Flink, locked database | **0**, 2 | **0**, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| C++, memory limit | 41, 22 | 16, 12 | 0, 0 | 0, 0 | | **4,720**, 0 | 1, 1 |
| LAMMPS, quota | 44, 93 | 55, 6 | **44**, 0 | 0, 0 | | 0, 0 | 0, 12 |
| LAMMPS, weak rival | 53, 86 | **47**, 17 | 0, 0 | 0, 0 | | 0, 0 | 0, 7 |
| LAMMPS, lost packets | 90, 90 | 10, 12 | 0, 0 | 0, 0 | | 0, 0 | **63**, 39 |

Three surprises. Run-queue delay includes throttled time, so a quota must be tested for first. Steal time was 10 to 60% on cores that
often idle whenever the host was busy, and rose with throttling, so it is weak evidence. And loss at one machine's port raises
retransmissions on every machine that talks to it, while a rank that only lacks CPU makes the others retransmit too, presumably as
its acknowledgements come late.

Only cgroup version 1 could be tried for real, as this machine binds the CPU controller to it. Version 2 is tested on written files.

## The probe of a core's speed

A few microseconds of floating-point loads and stores, run on a rank's core, had tracked LAMMPS's slow spells. I ran such a probe ten times
a second, from a second thread on the same core, beside five small programs for 40 s each, and compared it with their CPU time for fixed work.

| program | correlation, by second | slowdown for each 1% of the probe's |
|---|---|---|
| zlib, twice | 0.85, 0.95 | 0.47, 0.57 |
| multiplying matrices | 0.87 | 0.62 |
| counting words in a hash table | 0.82 | 1.05 |
| a chain of multiplies | 0.58 | 0.17 |
| chasing pointers through 128 MB | 0.33 | 0.17 |

It follows three of the five, and even then does not say how much of a slowdown it explains. Waking on the job's own core took 0.034 to
0.044% of it, which nearly doubles the cost of sampling, and takes it from the job instead of from a spare core. So it is not kept.
Only one machine was at hand.
