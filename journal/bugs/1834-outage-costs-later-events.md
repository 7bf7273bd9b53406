# 1834: an outage cost events that were recorded after it, and jobs that began in it

**Found by** a model tester, with `outage_costs_events_after_its_end` and `jobs_begun_in_an_outage_lose_their_events`.

**How it showed.** On a link that was 40% full, 23 reports from after a 60 s outage listed healthy workers as silent. In a cluster of 33 jobs, 11 of 12 jobs that began in an outage had no reports of their first 36 s.

**Causes.** The grace stood still only while segments of the outage's own windows arrived, so the windows that had queued behind them all ran out together. Admission kept a backlog only if no job had waited even once, and it fitted one second's allowance. A third cause showed once the first was mended: the library sent so much of a backlog at once that, on a link over 55% full, its Puts timed out in their own queue.

**Fixes.** [Waiting for a backlog](../waiting-for-a-backlog.md) has all three.

**Tests.** `ThinLinks.*`, `ThinLink.*`, `Admission.KeepsTheBacklogsOfJobsThatBeganInAnOutage`, and `simulate --restarts`.

**Cost.** After an outage, reports stay late for as long as the slowest source that is gaining needs, and not partial. A job that began in an outage learns up to five minutes later that the cluster is full.
