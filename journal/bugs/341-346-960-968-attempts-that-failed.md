# Attempts on the judge's remaining bugs (332, 335, 341 to 343, 345, 346, 960, 963, 968)

A developer, a model, built each of these changes by itself and ran the analysis's 626 tests with it. None was kept. Each bug has an expected failure.

| bug | what was tried | what happened |
|---|---|---|
| 332 | Blocking is the cause once it explains 30% of the loss, however long the worker also waits for a core. | It mends the scripted case, and changes no recording's count of `cpu_contention`. But it withholds the advice where a move would regain most of the loss, and the recording that showed the bug is lost. |
| 335 | A link that delays only some messages is put down to stops of its receiver. | It mends the seed of `accuracy_open_335_*`, and breaks two tests of links. |
| 341 | A lone long task is doubted for 8 s in place of 32. | The hang is confirmed in time, and no test or recording gets worse. But any first task of over 8 s then confirms a healthy worker, which is [why the doubt is 32 s](../new-situations.md). |
| 341 | A driver's first pause is never put down to its input. | Three tests of drivers that really lack input fail. |
| 342 | A sink that falls silent is named, though nobody waits for it. | Two tests in which a healthy sink only loses its telemetry then accuse it. |
| 343 | A loss of over 8% in throughput never joins the usual. | It mends the scripted case, but a healthy training recording gets two more false findings, and any drift would add up to a page. |
| 345 | The light keys' estimate wins from a difference of 15%, in place of twofold. | It mends the scripted case. That estimate is poor where there are few keys, so it would override a right one in ordinary jobs. I did not measure by how much. |
| 346 | The first tasks of a new stage are no root of a stall. | The scripted case stays, and the public TPC-DS log's 19 leads only become `unexplained`. They are `unknown` already, and do not page. |
| 346 | A young job is `unknown` while one worker takes twice as long as its like. | It mends the short profile, but seven tests of processes that warm up lose their all-clears, and so does the first second of a healthy Flink job. |
| 960 | Told latency gets no allowance for the phase of timers. | The seed keeps all 19 misses, and `Lulls.GiveAFaultNoAllClear` fails. The fault adds 2 ms, and its worker has a thousandth of the path. |
| 963 | Latency gets no allowance for queues that grow with the load. | The seed keeps its 11 misses. The source pauses between its runs and has no vital signs, so nothing is a suspect. |

## 968 seems to be no fault of the judge

In its seed, the reported backlog is 3, 4, 120, 121, 156, 158 and 185 in seven windows, and 4 in the next. The sources poll every 33 ms, so that is what came between two polls, and the job is healthy until four seconds later.
The check for contradictions excuses growth by less than the job reads, but this job counts no records. Seed 130000242 of `--mixed --tell 50` is flagged in the same way.
I left the check and `accuracy_open_968_*` as they are, since any allowance would make the check less strict.
