# A second without work blames a healthy core (802)

**Found** by a tester, a model, with `idle_window_advises_restart`, and in a training job that accumulates gradients. 2a8abeb7 has it.

**How it showed.** A worker whose calls had become slow was rightly `blocked` while its batch ran. Between batches the cause was `slow_core`, with advice to move it.

**Cause.** A slow core is what remains when no vital sign accounts for the lost time. The costs came from the latest runs, and the signs from the present window, in which the worker had done nothing.

**Fix.** A cause is reached by elimination only in a window in which the worker ran the slow operator. Nor is it reached in a long run of a worker that was seen to be blocked, since a run may block in one second and compute in the next. The earlier cause stands meanwhile.

**Tests:** `SameWork.ASecondWithoutWork*` and `SameWork.ARunThatIsBlockedAndThenComputes*`. Both failed before the fix. The script and its control pass.

**Cost:** a worker with long runs that is first blocked and then, in the same accusation, gets a slow core keeps the cause `blocked`.
An overdue run that computes is still called `stuck` in that second.
