# 2093, and part of 2095 and 1667: Spark queries that hang

**Found by** the author of the fixes of 1804 and 1921, a model.

## 2093: a hung query met `progress` while another had outputs

**Cause.** The application has one driver, so any query's output was its progress.

| option | why not, or why |
|---|---|
| The time for which the oldest input in `held_ns` has stood still | It needs no new sign. But `held_ns` also has the age of a long query that short ones have overtaken, whose tasks get done, so 1812 would be back. A stream that lags by more would also hide the hung one. |
| **The driver tells it, as the sign `stuck_ns`** | Chosen. It is the longest that a stream has been at one batch, or that an overtaken query has finished no task. |

A query that only waits its turn behind another is not overtaken, so it does not count.

On Spark 3.5.5 and 4.1.2, with two streams of which one hung, `progress` rose by a second a second and paged.

**Tests.** `UnfinishedWork.AQueryThatHangs*` and `test_a_query_that_a_later_one_has_overtaken_tells_its_age`.

## A driver that hung as it asked for offsets, or wrote them, looked idle

**Cause.** Spark sends no event between a trigger's start and its batch.

**Fix.** The plugin reads each query's status ten times a second. Spark makes a new object for each step, so the same object means the same wait. An idle stream on an object store may spend nearly all its time listing, so a wait counts only from 10 s and three times the longest before it. The driver then waits for `a stream's source` or `a stream's checkpoint storage`, and the time counts in `held_ns` and `stuck_ns`.

The idle event was no alternative: it comes every 10 s or every trigger, and the plugin does not know the trigger's interval.

On real Spark the verdict was `slow_dependency`, and it paged. A stream that had run only one batch had no past in two runs of three. It was then `unknown`, as any job is that waits from its start, for which the stall comes after five minutes. Only the wait for a source was run, and not that for the storage.

**Test.** `test_a_stream_that_hangs_as_it_asks_for_offsets_waits_for_its_source`. Its first version put a pipe where the source's next log file goes, which Spark took for a second writer.

## What is left of 2095

- A sink's own buffer, and a `pendingRecords` that is stale, show in nothing that the agent can read.
- Delta tells no latest offset, and is not installed here.
- The wait for a trigger is left out [on purpose](../unfinished-work.md#sparks-trigger).
