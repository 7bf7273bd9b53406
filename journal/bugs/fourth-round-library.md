# The library beside older code and unsteady clocks

**Found by** the tester of the clients. The first two came from the last round's fixes.

| how it showed | cause | fix | test |
|---|---|---|---|
| `atexit.register(job.close)` ended no worker. A slow handler after it drew a finding, and `os._exit(0)` read as a crash. | A close in an exit handler only waited, since it could not know the status. | It closes, and its ends are [in doubt](failures-that-looked-like-ends.md). The special case is gone. | `close-then-os-exit` in `test_what_unwinds_a_failing_python_process_is_no_clean_end` |
| Code built with today's C++ header smashed the stack beside code built with the last release's. | `holdup::Worker` had grown by a count of exceptions, under the same name. | It is one pointer again. Workers that destructors open during unwinding are counted by their thread. At first only the latest was, which a tester showed to leave the others `silent`. | a `static_assert`, and `AWorkerThatAnExceptionDestroysDoesNotEnd` |
| After a suspend of 2 s, events were reported that much early, and `complete` reports lacked them. | The job's clock was the monotonic one, which stands still then. What the later jump dropped was told to nobody. | The clock is `CLOCK_BOOTTIME`. Segments that a jump drops are told as lost, in their true windows. Those that a full buffer had dropped before the first contact move with the rest. | `TellsOfLossesAtTheirTrueTimesAfterAJumpOfTheClock`; the clock only by the tester's script |

**Cost.** A Python process that calls `sys.exit(3)`, and whose handlers take more than 5 s after such a close, has ended cleanly. So had one with a traceback, until a tester showed it.

**Left.** A paused virtual machine stops every clock. What it delivers before two peers have told it the time is still reported early.
