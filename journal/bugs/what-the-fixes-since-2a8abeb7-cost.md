# What the fixes since 2a8abeb7 cost

2a8abeb7 and 19fc5e1d ran in turn on an idle 32-core virtual machine (AMD EPYC), three times each, the older first and with no warm-up. Fixes after 19fc5e1d were not measured.
Each was built with `scripts/build` and ran its own copy of the driver, which is the same in both. A turn was these two commands:

```sh
bench/load/run.py --turn 9 --duration 27 --json
bench/load/run.py --turn 9 --duration 27 --json --finished-worker
```

That is three peers, 400 workers, 60M events a second and three stragglers, as in [the earlier comparison](what-the-fixes-cost.md). Each cell lists the three runs in order. Nothing was tuned, repeated or left out.

The machine ran nothing else, but its host was busy for a while. In the three turns of 78 s each, its cores together waited for the host for 0.2, 0.3 and 160 s with 2a8abeb7, and for 0.1, 139 and 29 s with 19fc5e1d.
A star marks the four runs that seem to have been hit. The wait is known only for a whole turn, so we chose them by the load generator's own cores, which rose too.

| all workers run | 2a8abeb7 | 19fc5e1d |
|---|---|---|
| peers' cores | 0.38, 0.37, 0.55* | 0.39, 0.39, 0.48* |
| etcd's cores | 0.10, 0.09, 0.14* | 0.10, 0.10, 0.13* |
| largest peer, MB | 180, 172, 205* | 176, 176, 193* |
| close to report, median s | 0.14, 0.15, 0.27* | 0.15, 0.14, 0.18* |
| the same at worst | 0.24, 0.22, 0.71* | 0.18, 0.23, 0.23* |
| onset to lasting answer, median s | 1.41, 1.67, 1.82* | 1.54, 1.13, 1.79* |
| the same at worst | 1.47, 1.98, 1.91* | 1.58, 1.59, 2.34* |
| shippers, ns an event | 19.9, 19.5, 25.7* | 20.3, 20.3, 23.6* |
| generator's cores | 3.16, 3.25, 3.90* | 3.36, 3.28, 3.82* |

| with `--finished-worker` | 2a8abeb7 | 19fc5e1d |
|---|---|---|
| peers' cores | 0.45, 0.46, 0.59* | 0.43, 0.66*, 0.43 |
| etcd's cores | 0.10, 0.10, 0.14* | 0.10, 0.15*, 0.10 |
| largest peer, MB | 538, 549, 556* | 540, 547*, 540 |
| close to report, median s | 6.14, 6.24, 6.24* | 6.23, 6.30*, 6.19 |
| the same at worst | 6.23, 6.30, 6.38* | 6.32, 6.54*, 6.26 |
| onset to lasting answer, median s | 7.38, 7.38, 7.69* | 7.28, 7.69*, 6.99 |
| the same at worst | 7.76, 7.40, 7.79* | 7.63, 8.33*, 7.42 |
| shippers, ns an event | 20.6, 21.2, 25.0* | 19.8, 26.3*, 20.0 |
| generator's cores | 3.39, 3.54, 3.87* | 3.26, 3.86*, 3.24 |

All twelve runs passed the driver's checks: every report was complete, the events added up, and no verdict was wrong.

These runs cannot tell any cost of the fixes from noise. Without the starred runs, the peers take 0.01 to 0.02 of a core more when all workers run, and 0.02 to 0.03 less with a finished worker, on two runs a side.
A finished worker still costs six seconds in every report and three times the memory, in both commits.

TLS, a source for each worker, many jobs and failing peers were not measured.
