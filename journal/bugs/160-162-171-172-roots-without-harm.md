# 160, 162, 171, 172, 188: roots without harm, and missing events taken for faults

**Found by** the testers of the verdicts, of the connectors and of the readers, and in traces rebuilt from public bug reports.

A root needs no test, displaces a measured culprit and stops all learning. So a false one never ended.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 160 | One alert made a stream job `starved` for good. | An output that had happened once was a rhythm. | A rhythm needs three windows. One with gaps of seconds also needs like gaps in a row, which random alerts seldom have. |
| 160 | One `MPI_Send` made a program `stopped`. | Runs between collectives counted as background work, and ceased messages as a halt. | A collective ends a loop, and is a sign of life. |
| 160 | Light Flink SQL was `starved`. | Its start-up was its usual busy time. | Input has collapsed only if the sources' records or sends have too. |
| 160 | An idle partition halted its part of the job. | Nothing asked whether it had input. | A part with no backlog and no unread message is only idle. |
| 162 | Lost telemetry gave `stopped`, `starved` or a latency of 76x, and an outage became a usual gap. | Unrecorded receives counted as silence, and time in gaps as latency. | A worker's own sends count while its crew lacks events. Paths into gaps give no latency, and a gap in the events is none in a rhythm. A worker that drops some events is still timed. |
| 171 | A pool that replaces its children was `restarting`. | Every rebirth counted. | It counts after a failure or a silence, in a halted job, or for most workers at once. |
| 172 | Hangs in collectives were `unexplained`. | Only a member outside all collectives was a root. | So are a member in another collective, one that has ended, and a collective that all have entered. |
| 172 | A back-off was a lost message, and a lost task `starved`. | Unread messages and idle workers were taken at face value. | A receiver that goes on calling an outside system names that. A job with no pure source, which never waited for input, is not starved. |
| 188 | "Cannot tell" stood beside "Nothing holds the job up" and `fine`. | The judge needed more than half missing, and the readers only one. | Half is enough for `unknown`. With fewer missing, the text gives no all-clear. |

Found later, by a tester of the second round and by the everyday grammar:

- A batch job that ended cleanly every 30 s was `restarting`, and paged. A launch that ends whole and without a failure now counts for no restart.
- A Flink job whose records flowed was `stopped`, as its outputs are watermarks. Records at the workers that mark outputs now count against that.
- A worker that hung in its first run was `unexplained`. It is named after 6 s, if something waits for it.
- A frozen worker was not named while a slow consumer still read its backlog. Silence that began as the job stopped now counts.

**Tests.** `Roots.*`, `LostEvents.*` and `Kinds.AJobThatFinishesAndIsRunAgainIsRestartingOnlyIfItFailed`.

**What stays.** The lost task is `unexplained`, not `stalled`: heartbeats keep its receiver from the long wait that starts an audit. A program that exits with 0 after a failure, and records none, is no longer `restarting`.
