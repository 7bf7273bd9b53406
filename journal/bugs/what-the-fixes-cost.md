# What the fixes cost

5e0184b and f1a093d, which lacks only [the last three small fixes](the-last-check.md), ran in turn on an idle 32-core AMD EPYC virtual machine, three times each. Both ran the later `bench/load/run.py --turn 9 --duration 27`: three peers,
400 workers, 60M events a second and three stragglers. Each cell lists the three runs. Nothing was tuned.

| all workers run | 5e0184b | after |
|---|---|---|
| peers' cores | 1.66, 1.68, 1.51 | 1.67, 1.62, 1.54 |
| etcd's cores | 0.23, 0.23, 0.21 | 0.25, 0.24, 0.23 |
| largest peer, MB | 592, 641, 608 | 601, 603, 601 |
| close to report, median s | 0.35, 0.38, 0.32 | 0.36, 0.33, 0.33 |
| the same at worst | 0.45, 0.45, 0.40 | 0.43, 0.50, 0.39 |
| onset to lasting answer, median s | 2.31, 2.00, 2.16 | 1.94, 2.20, 2.01 |
| the same at worst | 2.58, 2.39, 2.43 | 2.05, 2.30, 2.21 |

| with `--finished-worker` | 5e0184b | after |
|---|---|---|
| peers' cores | 1.63, 1.63, 1.57 | 1.75, 1.63, 1.63 |
| etcd's cores | 0.22, 0.22, 0.20 | 0.25, 0.22, 0.23 |
| largest peer, MB | 778, 789, 779 | **1,450, 1,496, 1,509** |
| close to report, median s | 0.50, 0.47, 0.46 | **6.33, 6.30, 6.31** |
| the same at worst | 0.66, 0.72, 0.66 | **6.59, 6.58, 6.55** |
| onset to lasting answer, median s | 2.57, 2.39, 2.22 | **8.24, 8.09, 8.39** |
| the same at worst | 2.69, 2.46, 2.50 | **8.73, 8.35, 8.58** |

Every report of all twelve runs was complete, the events added up, and no verdict was wrong. An earlier series of the same kind, at abfaa53, gave the same picture.

A job whose workers all run pays nothing that these runs can tell from noise, but for about 0.02 of a core in etcd.

A job with a finished worker pays six seconds in every report, which is [the price](131-144-workers-that-return.md) of letting that worker return. We had not expected the memory to double as well.
The likely cause is that six more windows are open at a time; it was not profiled. The finished worker here is a share of the virtual job that stops after 2 s, so the others go on sending to it.
