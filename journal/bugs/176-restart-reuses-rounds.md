# 176: `analyze` moved a restarted job's clocks by 14 s

**Found by** the tester of the commands and the API. A trace with perfect clocks, whose job restarted and numbered its barrier's rounds from 0 again, had its second life moved onto its first. The straggler was never named.

**Cause.** Clock alignment keyed a collective by group and round alone, and kept it for 30 s. Messages had half a guard: a receive before its sender's life was ignored, but not a send from before its receiver's.

**Fix.** One rule for both: where a worker has restarted, two stamps belong together only if each lies within the other's life. Starting a new round when a worker enters one twice, as proposed, misses a worker
that exists only after the restart, and one that crashed before it left the round. Matching by the number of the life fails once one worker has restarted alone.

**That fix was wrong for wrong clocks.** The next tester of the operator's tools showed that a clock 20 s off, with lives of 15 s, was no longer corrected, and its healthy host was accused of packet loss.
I had written that down as a cost; it was a new bug. Now workers with equally many lives are matched by the number of the life, which needs no clock, and only the others by time.

**Tests.** `ClockAlignment.KeepsApartTheRoundsOfARestartThatUsesTheirNumbersAgain`, with rounds from 0, from a checkpoint, and with more workers, and `CorrectsARestartedWorkerWhoseClockIsOffByMoreThanItsLife`.

**Cost.** In a rolling restart, messages between a worker that has restarted and one that has yet to are no evidence about clocks.
