# On a crowded host, the cause changes by the second and advises a restart (332)

**Found** by the project's own run of `bench/flink/soak.py`. A developer, a model, repeated it for twelve minutes on two shared cores, at a load average of 33 to 135, and replayed the recordings.

**How it showed.** None of about 3,000 healthy reports advised a restart this time. But the straggler that follows only sleeps in a call, which no restart helps, and 35 reports advised one.
Its cause went back and forth between `blocked`, `cpu_contention` and `garbage_collection`. The first run's recording is lost, so it is not known whether its seven reports had these causes.

| cause | fix |
|---|---|
| The cause was that of the latest window alone. On a crowded host, some windows have a collection or a long wait for a core. | The cause that most of the latest windows have shown stays (`follow_cause`). A rival that no longer shows is dropped. |
| A wait for a core came first if it explained 30% of the loss, though blocking explained the rest. | The larger of the two is the cause. |
| What the other workers wait was scaled by CPU time. A thread that sleeps more wakes more, with hardly more CPU time. | It is scaled by the time on a core or blocked. |

**Tests:** `Causes.OneWindowsSignsDoNotChangeTheCause` and `Causes.AWorkerThatIsMostlyBlocked*` failed before. The first two fixes took the 35 reports to 15. The third took them to 11, and only the recording shows it.

**Cost:** a cause that really changes is told up to two windows later.

**What is left.** The 11 reports are of one job, whose straggler still reads as `cpu_contention`. `sql-join` would still page: its latency was about four times its usual for minutes, and its stage is named, often with `cpu_contention`.
That harm seems real, and the host's doing. Its straggler was first named after 24 s. Neither has an expected failure.
