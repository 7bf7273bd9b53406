# 1811: the cluster's own gaps were put down to the job

**Found by** model testers, with `cluster_restarts_are_called_job_restarts` and `restore_pages_healthy_job_with_objectives`. 1548 is the same bug, seen as an incident after every crash of all peers.

**How it showed.** After two restarts of all peers, a job that opens a worker for each task was confirmed as `restarting`, and was harmed for 63 s. After a restore, the lost time breached a healthy job's objective.

**Cause.** The sealer knew that no source could have delivered those windows, and told only the roll call. The judge saw silent workers, and took each one's next opening for a restart.

**Fix.** The window's specification has `cluster_away`, so a replay gives the same bytes. It is set if the window or one of the next three was planned late, if too many of its holders have restarted, or if it is no later than a restore's end. The look ahead is needed because the two or three windows that were planned before an outage are the first that a full buffer drops.

The flag changes nothing unless events are lacking. If a worker is newly silent, the judge abstains and hands its past on unchanged, and that silence is not remembered. If events were only dropped, it judges the rest. In both cases the report says `cluster_away`, and no objective's clock moves.

| option | why not |
|---|---|
| Abstain whenever a flagged window lists a worker | A job that died before the outage would stop paging, and a job with one long-absent process would lose every verdict of the backlog. |
| Let the sealer decide whether events are lacking | It cannot see drops, which only the segments tell of. |

**Tests.** `ClusterAway.*` and `Pair.ReportsSayWhichSilenceAnOutageMayHaveCaused`.

**Cost.** A process that dies during an outage, or in the three seconds before one, is accused only from the outage's end. Nothing can tell it from one that finished and could not say goodbye.
