# 176: `analyze` moved a restarted job's clocks by 14 s

**Found by** the tester of the commands and the API. A trace with perfect clocks, whose job restarted and numbered its barrier's rounds from 0 again, had its second life moved onto its first. The straggler was never named.

**Cause.** Clock alignment keyed a collective by group and round alone, and kept it for 30 s. Messages had half a guard: a receive before its sender's life was ignored, but not a send from before its receiver's.

**Fix.** One rule for both: where a worker has restarted, two stamps belong together only if each lies within the other's life. Starting a new round when a worker enters one twice, as proposed, misses a worker
that exists only after the restart, and one that crashed before it left the round. Matching by the number of the life fails once one worker has restarted alone.

**Test.** `ClockAlignment.KeepsApartTheRoundsOfARestartThatUsesTheirNumbersAgain`, with rounds from 0, from a checkpoint, and with more workers.

**Cost.** A restarted worker whose clock is wrong by more than the length of its life is not corrected.
