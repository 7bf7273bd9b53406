# Latency as the age of unfinished work

## The problem

Objectives silence the page while they are met, and they were met in five kinds of outage (1804). Each measure read what had finished, and what is stuck finishes nothing. Meanwhile the judge took an output for the only progress, so three healthy jobs paged (1812). The two pull in opposite directions: counting any record as progress mends the second and is the cause of the first.

## Where work waits, and what shows its age

| place | shown by |
|---|---|
| a source's backlog | its counts, first in, first out |
| a link | the delays of waking receives, and the audit's undelivered messages |
| a worker's queue | messages sent to it less those taken, first in, first out |
| a run | its length so far |
| asynchronous requests | `reply_ns` |
| Flink's output buffers; a Spark stream's input | nothing, hence the sign `held_ns` |

## Options

**Backlog over throughput, for each source.** That is the old rule without its averaging. It is the time that new input will wait, and not the age of any. It is twice the truth in a job at half of its pace, infinite in a stall, and a third of the truth in a job that catches up threefold. A test had enshrined the factor of two.

**A history of arrivals for each queue.** Chosen. Arrivals are what was taken plus the growth, and the age is where that curve stands at the count taken. Six stretches are kept for each queue, merged where the curve moves least, and 32 queues of each kind. A backlog that a job finds at its start has no history, so it is taken to have come at the rate of later input. On a recording of redeploys at 12,000 records a second, a backlog of 420,000 read 37.7 s, where the old rule gave 19 s.

**Timestamps or watermarks.** They need not follow any clock, and a job may have none. They are used only for a source that tells no backlog, against its own earlier lag.

**Counting Flink's records in and out.** A record that goes to two outputs is counted once, and the counts are of whole subtasks, so one slow instance is averaged away. This remains only for agents that do not tell `held_ns`. Its guess at buffers that filled unseen added 2 s to a job that had none, so it is kept from engines whose messages show their queues.

**The greatest age, or the sum.** The greatest is too low by the number of queues in a row. The sum along the stages' edges is right in a steady state, but behind a dead sink all queues age at once and it grows three times as fast as the clock. So the sum may grow by only a second a second. A driver's work is its workers', so there the greatest counts.

## What real runs corrected

| first version | seen | now |
|---|---|---|
| A buffer left its queue when it was taken. | Behind a slow store one buffer takes 5 s, and the estimate fell to 2.0 s where the job measured 6.6 s. | It stays until the next is taken. |
| The sum's growth was capped from the last window. | After each such dip it took ten seconds to climb back. | The cap fades from the recent peak. |
| Only the window's end counted. | In the second in which a queue drained, 24 s read as 0.3 s. | The last window's age counts too. |
| A batch with fewer files than its limit meant that the stream had caught up. | Spark takes several batches from one listing. A lag of 64 s fell to 0.5 s. | It takes two such batches, or a rest. |
| Queues were kept by worker number. | The same job with other numbers gave other bytes. | By index, and renumbered. |
| Outputs less than 2 s apart made a rhythm. | Two matches of a detector fell so by chance. | They must also be frequent, or punctual. |

## Against the jobs' own figures

A Flink job of three stages, with an asynchronous look-up and a batching store, took 600 records a second on three one-core machines. Its store timed each record from its arrival. The table has the seconds in which that figure was over a second, and those in which the measure was within a factor of 1.5. No second was without a measure.

| fault | first version, on Flink 2.2 | now, on Flink 1.20 |
|---|---|---|
| replies take 3 s | 17 of 17 | 17 of 17 |
| a slow store | 34 of 39 | 35 of 39 |
| one slow shard of it | 26 of 38 | 37 of 39 |
| slow replies and a slow store | 19 of 28 | 27 of 28 |
| a costly hot key | 24 of 28 | 26 of 28 |
| the first seconds, and those of recoveries | 0 of 11 | 2 of 11 |

The misses in a fault are mostly the place of a record within one buffer, which no event shows. In a recovery, `reply_ns` is a mean where the job's figure is the slowest.

## Spark's trigger

A job's own figure includes the wait for its trigger. Counting that would make every stream with a long trigger breach a limit that it meets today, so the wait is left out while the query has time to rest, as other timers are. A healthy stream with a trigger of 2 s measured 0.35 s where its own figure was 2.5 s.

Under a slow store, with six files in a batch, all ten late batches of a Spark 4.1 stream were within 1.5 of its own figure, the last at 61.3 s for 61.2 s.

## Open

- A Spark source that tells neither a latest offset nor files is taken to leave nothing unread.
- A sink that buffers in its own client shows nothing until it blocks.
- A connector's stale `pendingRecords` is believed.
