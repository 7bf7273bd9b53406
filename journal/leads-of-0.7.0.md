# Leads at 0.7.0

Testers and readers (models) saw these once in 0.6.0, or read them in the code, and had no time to follow them. They are not yet bugs. [The older list](bugs/fixed-before-0.7.0.md) has more.

## Data

- While a backlog clears, a pin is cut at the job's last report, so it lacks the two windows after its finding (5 of 24). A stale `job.last` in `Pinner::visit` also makes pins that end before the onset.
- By reading, holders acknowledge events during a restore, also of windows for which a peer's report is later carried forward. Such an event would be in no report. In a restore that nobody announced, an enrolled peer that is still behind may do the same (`status_of` in `src/holder/admission.cpp`).
- By reading, a paused peer passes an order on to another cell whenever it resumes.

## Cells

- [The fix for an unready peer that spoke for its cell](bugs/2062-one-peer-spoke-for-its-cell.md) has not been shown to work.
- A lost cell's `train~2` is not listed as `unavailable`, and `reports` says "there is no job".
- For a paused cell's first 5 s, `why` through a healthy cell says that no peer can answer.
- With one cell's clocks 8 s ahead, which is outside the promises, jobs had nine partial reports and `status` showed no problem.
- By reading, a cell of over a dozen peers reads as lost for a moment when a zone hangs, and a job that is too large for a cell's memory is given to it for good.

## Answers

- With one of two Flink pipelines failing, `why` gave a throughput of 0%, a latency of 2^48 ns, and an empty backlog while 30,000 records waited.
- A finishing backfill drew a confirmed `starved` for 2 to 5 s.
- In traces, a cut-off host with all the sinks of its pipeline was confirmed as lost, and a healthy farm of 2,400 executors was confirmed `slower` for 24 s.
- By reading, a step that is one CUDA graph may accuse the ranks that wait, and `event.query()` keeps Python's lock.

## The largest job

- On a machine that lost most of its time to its host, a training job of 16,384 ranks shed from its first window, and five of its shed reports had a verdict that the benchmark took for wrong. One began "The job's throughput is 5% o". The reports were not kept.

## Not tried

Cells with restores, full clusters or heavy load; drains on full pin quotas; Flink's adaptive scheduler and application mode; Spark's `--supervise`.
