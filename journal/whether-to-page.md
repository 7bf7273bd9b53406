# Whether a job should be running, and the one decision to page

## The problem

0.6.0 inferred from a report's lists whether its job was down: all workers silent or ended, less those that were terminated or written off. The seal had a second rule for `vanished`, the harm clock a third for what ends a spell, and the alert a fourth in PromQL. Testers found both kinds of error. An elastic job's workers are written off after 60 windows, so its last report said that it had ended, one second before the page ([1801](bugs/1801-killed-elastic-job-never-paged.md)). And no rule about workers can tell a drained TaskManager from a stopped cluster, or see a job that never got a worker ([1802](bugs/1802-flink-down-read-as-ended.md), [1803](bugs/1803-dead-spark-query.md)).

## The design

The seal gives each window a `fate`, by asking whoever knows best.

1. **The manager.** A new statement, `status`, says that the job is down, runs again or is stopped. It comes from no source, opens the job, and keeps it open while it is repeated.
2. **An elastic job's coordinator.** If that is lost the job is down, though its workers idle on. If it ends, the job has ended, whatever became of a worker just before.
3. **The lives,** with the promise of `should_run` as before.

The answer is stored in the run, and changes only when somebody is heard, so nothing that expires can change it. `api/paging.cpp` turns a report into three facts, and `decide` turns those into a good, unsure, breached or troubled second. `HarmClock` adds seconds up. The alert reads only `holdup_paging_seconds`.

## Options

None of these was measured. They were argued from the code, and only the chosen ones were built.

| question | options | choice |
|---|---|---|
| The fix of 1801 | Write a worker off only while another is heard. | That mends the killed job, but not a driver whose executors outlive it, and it would page a job that lost a worker and finished within the minute. Such a job was quiet only by the same bug. So the seal decides. |
| How does a JobManager speak? | As a worker of the job, it would change every job's count of workers, and has no run before a deploy. As a launch of its own, it would begin generations, and lose the baseline as a rescale does. | A statement of no source, sent like a launcher's word. |
| What does it say? | Flink's `JobStatus`. That is RUNNING while subtasks wait for slots, and the adaptive scheduler has no graph meanwhile. | Whether any subtask lacks a place to run, read from the graph that the agent already has, and the runner's result. |
| A steady "should be running", or only "down"? | With the first, a cancel whose word is lost in an outage makes a healthy job page, and 2,000 jobs would connect hundreds of times a second. | Only "down", after 3 s, and a last word. A lost word then leaves 0.6.0's rules. |
| Two submissions with one name | The latest word wins. Then cancelling the old job hides the new one's failure. | The later submission's "down" stands. It does not count while another launch works. |
| For how long does a dead job page? | For ever would need an order to end each failed batch job's page, and twenty of those in a day would raise `HoldupManyJobsHeldUp`. | Ten minutes after its last report, as documented. Reports go on while a manager or any worker is there. |
| A Spark query that is started again at once, and fails again | Clear the failure at the start, or at the first batch. A first batch on a backlog may take minutes. | At the start after one failure. After two, at a batch or after a minute. |
| Saved summaries have no `fate` | Raise their version. Every peer would read a day's reports again, with no pages meanwhile. | Derive it from their old flags as they are loaded. |

## Wrong first thoughts

- "Another process is heard, so this silent one has failed" counted a process that was saying goodbye. With an answer that now stands, Ctrl-C on two ranks of which one has a handler would have paged. It now takes a process that stays.
- The clock took a gap in one generation for holdup's own absence. A manager's word reopens a job in its old generation, so a cancel an hour after a page would have resumed that page.
- The clock also counted the gap before any `restarting` report as harm. A job that was stopped in the morning, and waited 4 s for slots in the evening, would have paged at once.
- An elastic job that had carried on without a worker got no fate at its end. Its reports list that worker for the rest of the minute, with nobody at work, and the test of that ending paged. It is now `stopped`.

## What was run

Each script ran once, with real engines where it names one.

| script | result |
|---|---|
| `crashed_elastic_job_never_pages`, with the library and with Dask | 100 and 99 harmed seconds after 100 s, and paging. 0.6.0 reached 59 and fell to 0. |
| `killed_spark_like_job_never_pages` | All five jobs page. |
| `refused_spark_like_job_reads_as_ended` | `HoldupJobVanished` fires. 0.6.0 raised nothing. |
| `finished_job_pages_without_a_goodbye`, with and without the launcher | A warning. 0.6.0 paged. |
| Flink: a drained TaskManager, a failed redeploy, broken connections, a paused TaskManager | Each pages. |
| Flink: a replaced TaskManager, a good redeploy, a cancel after a failure, a fault of 7 s | No page. |
| Spark: a dead query | It pages, and `why` exits with 1. |
| Spark: a handled failure | No alert. |

## What it costs

A Flink job that waits over a minute and a half for its first slots pages. A JobManager's exit waits up to 2 s, and each end of a Flink job costs one connection and at most one more report.

## What is left

A job that dies during an outage of the cluster still only warns (1303), unless its manager lives to say so or it has objectives. A process that was stopped on purpose meanwhile leaves the same trace: it tries to tell for 2 s, or for 30 s under `holdup run`.
