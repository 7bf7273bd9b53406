# Mending the measures after the second first contact

The recordings of [Flink](first-contact-flink-2.md) and of [the others](first-contact-spark-pytorch-and-dask-2.md) had not been kept, so I drilled the same programs again, with the judge of f6ba707e. `stock` showed 1431, 1433 and 1434 again, and is now one of the gate's recordings. Times are seconds from its first window. All answers are model-labelled, and none of these figures is at first contact.

| bug | what was measured wrongly | change | before | after |
|---|---|---|---|---|
| 1431 | A backlog's growth outlived the capacity at which it grew. A source's bursts into Flink's buffers also counted as troughs, so a recovery read as one more rising wave. | Nothing falls behind while it works through more than arrives, at 1.5 times the rate at which the backlog grew, unless that comes in every wave. | 2 s of "falling behind", 1 confirmed, and 4 s of `unknown` | 1 s of `unknown`, at 84 |
| 1432 | The slow fall of a flat-out job's rates was taken over rates that had followed the demand. | Only a capacity can drift. | not seen again | |
| 1433 | The input that never arrived was added to the work that was done. With 5,200 arriving of a usual 7,300, and 4,300 done, that gave a loss of 12% for a true 17%. | The loss is a part of the work that was due. | `fine` at 117, confirmed at 127 | `slower` from 116, confirmed at 124 |
| 1434 | After 10 s no wait for the first worker was in sight, so another worker of the same process became the root, and had to be confirmed afresh. | A confirmed root stays for as long as it is silent. | a lead at 208 and 209 | confirmed throughout |
| 1450 | A host that one window's round trips had placed stayed accused, though its other pair was clear again. | A host that was only a guess does not outlast a clear pair. | The new `encoder` run was right even before. The scripted chain was wrong. | the link to the slow card |
| 1451 | The last of three dimensions was taken for the features. | The first layer says which it is, by its `in_channels`. No other model's unit changes. | 320 records for clips of any length | 200 and 600, and `speech` names `skew` in 2.9 s |
| 1453 | One window's few packets gave the rate. | Under 500 packets, it is the judge's own fading sum. | 6 to 93% in `portfolios`, for a true 6% | 6 to 16% |

## Warming up

Two shared traces and the start of `stock` had findings while a JVM warmed up. In each, the job's own throughput was rising, which the rule for a warming worker did not look at.

| change | gain by itself |
|---|---|
| A backlog that grows while a job under 20 s old is notably faster than its usual is a lead. | `stock` has no confirmed healthy second, from 3. |
| A worker that was slow from the start gains no evidence while the job gets faster, unless it is throttled. | `stock` loses a lead of 3 s. |
| Such a worker's accusation gets a whole step of contrary evidence once its slowness, in logarithms, falls to a quarter. | `user-pay-warm-up-*` passes, with 2 false seconds of 20, from 3. The worker really was 35 times slower. |
| A flat-out job that is notably faster than usual has lost nothing to a wait for a core of under twofold. | `user-sql-healthy-*` passes, with 0 from 3. |

## A job's first buffers, and a thaw

A new run of `logins` showed 1435. Its sources read 113,000 records before any stage was known to follow them, and those were forgotten, so the stage's work was capped by what the sources read later. Counting them as queued took its confirmed healthy seconds from 7 to 3, but cost `flink-sql-rival` and `flink-sql-flat-noisy` a right window each, so I took it out again. It is also only half of the cause: over the first 15 s the stage counted 376,000 records and the sources 309,000, so the agent seems to miss the sources' first records. I did not trace that. Lifting the cap in a young job would give a stage that multiplies its records a baseline that it then loses.

The same run advised restarting a machine that had just thawed, for three seconds. The run in which it was frozen stayed in its restless stage's means. Those now start afresh, and the advice has gone. That has no test in the gate.

## What I did not do

- **Adding the records in flight to the backlog** would confirm 1433 sooner. But they are an estimate, in which a stage is taken to have one record for each that is read until it differs by 15%. A filter that drops a tenth would then fall behind for ever.
- **Resetting the backlog's history when the capacity jumps** would be simpler for 1431. An overloaded job that stalls at each checkpoint would then never be seen to fall behind.
- **1452** is the first second of a step, before that step is overdue. Only `unknown` for every long step would mend it.

## The six shared traces that still fail

| trace | why |
|---|---|
| `user-pay-checkpoints-fail`, `user-ddp-slow-card`, `user-pay-flat-out-packet-loss` | They were recorded before checkpoints' ends and TCP were measured. |
| `dask-long-task-has-seceded` | The old adapter did not record the task. |
| `user-etl-slow-host-from-the-start` | In its 7 all-clears only the driver runs. The throttled executor has had no task yet. |
| `user-sql-mild-quota` | 18 of 21 are right. The first second is an all-clear, in which tm-2's subtasks were among the cheapest of their stage, and two are `unknown`. |
