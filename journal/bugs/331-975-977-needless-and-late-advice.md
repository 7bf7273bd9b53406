# Needless and late advice to restart (331, 340, 975 to 977)

**Found** by a developer, a model, who read the wrong confirmations and needless restarts in 2,000 new random jobs (`--mixed --tell 50`, from seed 110,000,000).

| bug | how it showed | cause | fix |
|---|---|---|---|
| 975 | After a fault had ended, a worker that was 1.2 times as slow was confirmed, with advice to restart. | While a backlog is worked off, all workers are flat out and the slowest has the path. It was credited with the latency that the fault had left. | A mild or skewed worker that is named after the harm began loses nothing while the job catches up. |
| 976 | A healthy worker was confirmed in its first report. | Its finding stood for all workers that had always been slow. One of those had just had a fault, whose confirmation it took over. | A claim goes to a single worker only if that worker was in it. |
| 331 | A noisy host drew advice to restart, though many others had slowed down and recovered. | Only recoveries on the path were counted. | Any worker's count. After two, a slowness of under twofold must last for 20 s. |
| 977 | A fourfold straggler got no advice for 20 s, where 2a8abeb7 gave it in three. | Any lead that had passed delayed it, however mild. Slow runs were also rounded down, so that two counted as one. | Only a recovery from about as much delays the advice. A run of two thirds of the longest counts. |
| 340 | Advice to restart outlasted a fault with a measured cause. | It was withdrawn early only where there was no cause. | It is withdrawn for any finding whose test has begun to clear it. |

**Tests:** `accuracy_331_*` and `accuracy_975_*` to `accuracy_977_*`. Each of those seeds showed its bug before the fix.

| on those jobs, which the fixes were made on | before | after |
|---|---|---|
| Confirmed windows with the wrong machine | 33 | 20 |
| Spells that advise a needless restart | 11 | 4 |
| `restart_helps` is right | 99.6% | 99.7% |

**Cost:** in a job whose workers vary, a real slowness of under twofold waits 20 s for the advice. That befell one job, seed 110000513.

**Still open.** A noisy host that comes before any two recoveries can draw the advice (`accuracy_open_331_first_noisy_host`, now on another seed).
