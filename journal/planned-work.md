# Planned work (bugs 1185 and 510)

## The problem

The judge guessed which stops a job meant: one that recurs punctually, in operators of its own, and accuses no machine. So a first checkpoint was `stopped`, and a rank that saved in an operator which all ranks run was a straggler that paged.
No better guess exists, because a machine that stalls punctually records the same events. The job knows, so it can now say.

## The options

| question | chosen | rejected, and why |
|---|---|---|
| What is marked? | A span of a worker's time, with a name and a limit. | An operator. An evaluation is many runs of several operators, with a loader and collectives, and an overrun is of the whole. |
| How does it reach the library? | Under the job's lock, as vital signs do. | Through the ring, where a full buffer could drop the end and so page for a healthy job. |
| How is it stored? | In a new section of the segment. Each slice repeats an open mark with its age, so an export may begin anywhere. | A new kind of event, which needs a new format version. A flag for each slice, which would make a 5 ms save in every step cover all the time. |
| When does it excuse a window? | When it takes 30% more of the path than it does in ordinary steps. | Whenever any worker is in it. An evaluator beside the job, or a mark in every step, would then blind the judge for good. |

Without a limit, work may take five minutes until it has run twice, since a program may first try its evaluation on two batches. After that it may take three times its longest, or 0.8 s more. That floor is short on purpose: a Flink sink that flushes to a locked database hangs *in its checkpoint*.
An overrun is learnt only during the first six runs, so that a slow store does not become the usual.

The PyTorch adapter marks an evaluation only if the model that the rank trains has run without gradients for 0.25 s. A teacher's pass, or a policy's, is in every step, and its 10 ms would have become the length that a real evaluation is held to.

## The results

A real DDP job on three namespaces evaluates for 8 s, then rank 0 saves for 3 s, and later uploads for 4 s in a block of its own. Each is its first time. The same 56 windows were analysed with the marks, and with the marks taken out.

| | with | without |
|---|---|---|
| `fine`, with no finding | 56 | 39 |
| `stopped` or `slower` | 0 | 10 |
| confirmed, of which against a worker | 0 | 6, 4 |

All 98 reports of the whole run replay byte for byte, from its bundle and from its JSON Lines export. Overruns were tried only on scripted jobs (`PlannedWork.*`).

A Flink job with RocksDB and a checkpoint every 5 s had no overrun in 113 windows on crowded cores. But checkpoints of 0.2 s excused 7 windows, mostly of a harm that went on, so work of under 0.8 s no longer interrupts a harm. That left 2.

A first form of the test for work beside the critical path failed, and so did its control with no mark: its straggler was too mild to harm the stream. The straggler is now slow enough to be found without the mark, and the test asserts both.

## What stays open

- An unmarked stop is guessed at as before, so the two `OpenBug` tests stand for programs that mark nothing. For a rank that pickles its own weights, the script needs one line.
- The adapters state no limits. Flink's checkpoint time-out would be one.
- A machine that becomes slow during a long evaluation is named only once that overruns or ends. Generation by the trained model counts as an evaluation.
- Spark, Dask and MPI mark nothing.
