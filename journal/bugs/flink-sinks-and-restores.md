# Two waits that the Flink agent put under the wrong name

**Found by** the tester of the connectors, whose scripts were lost. The tests were written from the descriptions.

| how it showed | cause | fix |
|---|---|---|
| In a chain with asynchronous I/O and then an asynchronous sink, a slow sink was blamed on the look-up. | Every wait for mail in the middle of a record was recorded as a wait for the chain's asynchronous operators. Sinks wait in the same way. | Each operator has a mailbox executor of its own, and the agent notes whose is yielding. Only an asynchronous I/O operator's wait is for an outside system, and it is for that operator's alone. Any other is part of the run. |
| After a restore from an unaligned checkpoint, a straggler was hidden. | Flink works through the records that were in flight before it calls `invoke`. The agent took all that for the restore, which is compared with nobody's. A straggler has the most in flight, and is the slowest to get through them. | Recording begins when `restoreStateAndGates` returns, and each recovered buffer begins a run. |

**Tests.** The last two of `tests/e2e/test_flink_lives.py`. Both fail with the agent of 5e0184b.

**Cost.** One more hook for each yield and each recovered buffer. Nothing is done for each record.
