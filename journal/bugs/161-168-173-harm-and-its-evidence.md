# 161, 168, 173: harm that was not there, and harm that was ignored

**Found by** the tester of the connectors, and in traces rebuilt from public bug reports.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 161 | Healthy Flink jobs were `unexplained` for minutes. | A watermark's place in its buffer drifts against the flush timer, and the low end of that sawtooth became the usual latency. | While the job keeps up and nobody is busier than usual, a rise of up to one flush (100 ms, or the time between outputs) is no sure harm. |
| 168 | "It keeps up" beside a backlog of 70,000, and "held up by kafka" beside one of 0. | The judge did not read `backlog`. | A backlog that climbs is a harm, and the fetches of a source that has caught up are waits for input. While it is too soon to say, the text gives no all-clear. |
| 173 | `fine` at a throughput of 0.3, as one rank began its checkpoint. | Health was `fine` until a test had named something. | Half of the throughput lost is `slower` at once, with the verdict `unknown`. A stage that was the last incident needs one window when it returns. |

**Tests.** `Latency.TheDriftOfTwoTimersIsNoHarm`, `Backlog.*`, `Health.*`, and the [check for contradictions](../../bench/accuracy/README.md#contradictions) on every report.

**What failed.** Calling any twofold harm `slower` in its second window made healthy graph jobs `unknown` in 20 windows of the hand-written suite, as a superstep may send little. It now needs outputs, and a third window.

**What stays.** The trace of 173 gets 9 of 15 windows by its known answer. The other six lie between checkpoints, at 0.94 to 1.0 of the usual throughput, and say `none`. Its answer
wants the finding held through them, which would make every fault that ends late in its release.

**Cost.** A delay of under 100 ms that makes nobody busier needs a named link or worker to be reported.
