# Two waits that the Flink agent put under the wrong name

**Found by** the tester of the connectors, whose scripts were lost. The tests were written from the descriptions.

| how it showed | cause | fix |
|---|---|---|
| In a chain with asynchronous I/O and then an asynchronous sink, a slow sink was blamed on the look-up. | Every wait for mail in the middle of a record was recorded as a wait for the chain's asynchronous operators. Sinks wait in the same way. | Each operator has a mailbox executor of its own, and the agent notes whose is yielding. Only an asynchronous I/O operator's wait is for an outside system, and it is for that operator's alone. Any other is part of the run. |
| After a restore from an unaligned checkpoint, a straggler was hidden. | Flink works through the records that were in flight before it calls `invoke`. The agent took all that for the restore, which is compared with nobody's. A straggler has the most in flight, and is the slowest to get through them. | Recording begins when `restoreStateAndGates` returns, and each recovered buffer begins a run. |

**Tests.** The last two of `tests/e2e/test_flink_lives.py`. Both fail with the agent of 5e0184b.

**Cost.** One more hook for each yield and each recovered buffer. Nothing is done for each record.

## The judge's part

With the agent mended, a live run of each case still had the wrong verdict.

| how it showed | cause | fix |
|---|---|---|
| The slow sink drew `slow_link` in 25 of 36 reports. | An overrun asynchronous chain has a run for each answer, and was taken for background work. Its queued messages then timed their links. | A worker that used to wait does not make its operator background work. |
| A restored straggler, 20 times slower, was `none` for 8 reports. | It had received nothing and marked no output since the restart, so it was a bystander. | Outputs from before the restart count, and an overrun worker need not have received. |

Both recordings are now right throughout. The tests are in `FallingBehind.*`. A restored straggler that is no sink, and sends nothing meanwhile, is still missed; its test is expected to fail.
