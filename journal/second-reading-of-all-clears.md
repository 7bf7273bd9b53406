# A second reading of the false all-clears

I had not written [the fixes](all-clears-and-doubts.md). I read them, and tried other forms of each cause on generated traces, with their author's build from before they landed. All labels are model-labelled.

## Forms that hold

| cause | form | report |
|---|---|---|
| 343 | Ranks slow by four steps of 8%; by 30% over 250 s with no records. | `unknown`, with the fall |
| 343 | They slow by 30% from their fifth second. | a confirmed slow stage |
| 1350 | One of three pipelines of two stages dies. | a confirmed `silent_worker` in 3 s |
| 1002 | A paced job's requests are never answered. | `unknown` from 3 s |
| 1121 | 200 tenants run a plain function, or a lambda. | one operator |
| 348 | A real rank fails under `python -m mpi4py`, by `exit` with a message, beside a thread, or by `os._exit`. These ran after the fixes had landed. | listed |

## Forms that did not

| | cause | form | report |
|---|---|---|---|
| 1 | 343, 1002 | A flat-out stream has a standing limit, as most do. It slows by 29% over 300 s, or its requests are never answered. | `fine`, with the standing finding and no word of either. Doubts were looked for only if there was no finding. |
| 2 | 343 | A paced stream's told latency goes from 10 to 60 ms over 400 s. | `none`, with a latency of 1.0 |
| 3 | 1350 | One of three pipelines loses its only sink, and its source sends on. | `none` with a throughput of 1.0, though it lists the worker |
| 4 | 1350 | An elastic job loses one of three pipelines. | Right for a minute, and then `none` at a throughput of 0.67. |
| 5 | 1319 | Every rank is throttled for half of its time from the start. | "Evenly at its limit", with no word of the quota. |
| 6 | 1121 | The tenants run a `partial`, a bound method or a built-in function, or each comes back once. | about one operator for each tenant |
| 7 | 343 | Steps of 2.5 s slow by 30% over ten minutes. | `none`, though it says that the usual has slipped to 79% |
| 8 | 348 | A real rank calls `sys.exit(1)` in an interpreter that runs under another name. | never listed |

## What the events cannot tell

I agree with all four: 344, 960, 963, and PySpark's status before Linux 6.15. In each, the report no longer claims what it did not measure, so naming the culprits of 960 and 963 belongs to part 2.
I also agree that nothing holds up the ETL job before its throttled executor has a task, nor the SQL job in the one window in which it does more than before. Both replaced tests are as strict as their new rules allow. These agreements are by reading.
