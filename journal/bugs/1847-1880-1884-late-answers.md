# 1847, 1880 to 1884: open bugs of delay and memory

**Found by** testers and benchmarks (all run by models) in 0.6.0. None was measured again for 0.7.0.

| bug | how it showed | what is known |
|---|---|---|
| 1880 | On 400 machines the verdict took 3.9 s at the median, and 7.4 s for a frozen machine. Four of 21 faults were missed. | [On calmer machines it now takes 1.7 s](../where-the-time-goes.md#6-where-does-the-time-go-at-full-size-after-the-changes). Slow links among noisy ones are still late. |
| 1882, 1332, 1562 | `bench/load/run.py --workers 16384 --rate 4000 --peers 12 --duration 26 --segment-bytes 2GB --upset kill` took 2.0 s a report and over 5 cores in two runs of three. 0.5.0 took 1.2 to 1.4 s and about 4. | [Traced and fixed.](1882-1332-1562-the-largest-job.md) |
| 1883, 1623 | With `bench/fleet/run_fleet.py --jobs 2000 --ramp 30 --kill --may-refuse`, about 1,200 jobs were admitted late. At a load of 200 on 24 cores, peers admitted 514 jobs and fell three minutes behind. | [Admission has changed since](1842-lateness-opened-a-full-cluster.md). |
| 1884 | A job is relaunched with the same `run` where nothing can prove the old processes' exit. For 7 s, `why` says that all events are lacking. | [Fixed](1884-a-relaunch-in-new-containers.md). |
| 1847 | Beside a coordinator that vouches quickly, a peer with its etcd member took 1.2 to 1.3 GiB. On one core, 8 of 32 windows had no report after 100 s. | Not traced. |
