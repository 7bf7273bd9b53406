# What the Flink agent did not measure

Four wrong answers came from the agent, and no rule in the judge could have mended them.

| wrong answer | what the events lacked |
|---|---|
| An all-clear while every checkpoint failed (1319) | how a checkpoint ended |
| A slow store read as a slow operator (1322) | the waits of asynchronous state, keyed look-ups and delta joins |
| Equal subtasks' costs differed 82-fold in a window (1314) | counts of records in a subtask that ends few buffers |
| 34,000 runs a second, which looked like polling (1310) | nothing: each asynchronous answer began a run |

## Checkpoints

Options, from reading Flink 1.20.0, 2.0.0, 2.2.0 and 2.4.0-rc2:

1. **Infer it in each subtask:** checkpoint N + 1 began, and N was never confirmed. That is wrong with concurrent checkpoints, and a whole interval late.
2. **Count the notices of aborts.** They carry no reason. Flink aborts checkpoints that are subsumed, or whose tasks are not ready or are closing, so a healthy start would count as failures.
3. **Have the JobManager open the job and tell it.** It has no worker, and adding one changes every job's numbers.
4. **Let the reason travel in the notice.** The agent already carries the reason for a cancellation in a field that it adds to the attempt's id. This was chosen.

The five reasons that count are those that Flink's own `CheckpointFailureManager` counts. I first hooked `abortPendingCheckpoint`, but the kind of a checkpoint is not public there, and a failed savepoint must not count.
The signs are levels, "failed in a row", so the judge keeps no state for them, and a lost segment loses nothing. One failure is a lead. Two are confirmed and count as harm, though `health.state` stays `fine`, as that is about the pace.
The count starts again with a subtask's new attempt. A job that restarts for its checkpoints is already `restarting`.

## Records on a timer

The study proposed a count that the sampler reads. That would be a new sign, and every rule that divides time by records would have to choose between two counts.
Instead the sampler sets a flag, and a hook after each record ends the run if the flag is set. Time and records then belong to the same run, and the judge is unchanged. The hook reads two fields for each record.
A hook at the end of `SourceOperator.emitNext` would not do for sources, as that loops until a mail comes.

## The state store

RocksDB can say whether its writes are stalled, but a call from the sampler's thread would race with the store's `close` and could crash the job. So `state_ns` is only the samples of the stack that end in RocksDB or ForSt.
It has ten samples a second for each subtask, which is enough for a stage and not for one worker in one window.

## Asynchronous waits

SQL's keyed look-up and the delta join yield to the mailbox as asynchronous I/O does, so they needed only its hooks. Asynchronous state does not yield: it sleeps a millisecond at a time in `waitForNewMails`.
No test runs a delta join, which needs a connector with an index. The agent refuses to start if a hook does not fit, so the tests on 2.2.0 show that much.
