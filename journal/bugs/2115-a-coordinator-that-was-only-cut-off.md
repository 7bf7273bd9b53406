# 2115: an idle Dask cluster paged when only its scheduler was cut off

**Found by** a tester (a model), with `endings.py only=dask_cut` in [second-look.tar.gz](../unlanded/second-look.tar.gz).

**Cause.** A silent coordinator counted as cut off only in a window in which workers had events. An idle worker has none, and nor has one in a long task.

| option | result |
|---|---|
| It is cut off for as long as a worker is heard | Workers outlive a frozen scheduler for good, and a lost Spark driver for minutes. That would have been a missing page. |
| Events count for 15 s | That mends long tasks, but an idle cluster looks just like one whose scheduler is frozen. |
| That, and a worker that hears from its coordinator has an event | Chosen. The workers know what the peers cannot. |

**Fix.** A Dask worker repeats its wait at a heartbeat's reply, every 4 s at most. Spark's driver sends its executors an empty message every 5 s, and they do the same. The seal takes a silent coordinator for cut off until 15 s after the last event of a worker that still runs. It goes on doing so after the coordinator's life has expired, so a coordinator that is cut off and later dies now pages too.

**Tests.** `ElasticEnding.ACoordinatorThatIsOnlyCutOff*`, `test_an_idle_worker_has_events_only_while_its_scheduler_answers` and `test_an_idle_executor_has_events_*`. On real engines, twice each, an idle Dask scheduler and an idle Spark driver that were cut off had no harmed second in over a minute, and a frozen Dask scheduler paged. With 4 s tasks the job is no longer `down`, but see below.

**Cost.** The seal calls a job down up to 15 s later if its coordinator's host is lost while its workers are busy. A cluster that is shut down while its coordinator is cut off pages (2109). So does an idle job of your own engine, or with the 0.6 adapters, unless its workers record something.

## Open: 2190

If the cut comes within seconds of the last task, the judge has not yet seen the job at rest. It misses the scheduler's messages, confirms it as a `silent_worker`, and that pages. Dask paged so in one run of one on 0.6.0 and on this build, and Spark was harmed in two of two on this build. The backlog that would show the rest is the scheduler's own figure. No fix was tried: the judge would need the seal's word that the workers still hear it, and even then a stuck scheduler that answers heartbeats looks the same.

The judge has a second form. With 4 s tasks, about 73 s after the cut, it finds the stage slow at "0% of usual" throughput, probably because the scheduler is who records outputs. Of four cuts a second or so apart, two did so on 0.6.0 and both paged. The same two did so on this build, and one paged. The tester's run had ended too soon to see it.

The scripts are in [more-endings.tar.gz](../unlanded/more-endings.tar.gz): `endings.py only=dask_short` and `only=lng seconds=200`. `more.py` has the other forms of 2113 to 2115 and 2099.
