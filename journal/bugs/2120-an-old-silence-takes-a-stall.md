# 2120: a cut-off host still took a later stall

**Found by** a tester, a model, as a second form of 1870. Its first fix had only a script. The gate test for it tries three faults at each tenth of a second, and showed that the fix was incomplete.

**How it showed.** A host lost only its telemetry. Twelve seconds later another rank began to wait for a store, 0.3 or 0.4 s into a second. The first report named the cut-off host, the second the store, and all later ones the cut-off host again, confirmed and with advice to restart it.

**Cause.** A halt counts from up to a step before its root, so in the first window only the old silence showed. The first fix let a silence keep a stall once the incident had two windows. But an incident keeps its last *accusation*, and a slow dependency is none, so the second window counted for the silence too.

**Fix.** A named silence keeps a stall only if the incident began with it, or it was confirmed. An old silence that nobody waits for is not named at all until the halt has outlasted a step, so the wrong first lead has gone too.

**Test.** `Blame.AnOldSilenceIsNotNamedWheneverInItsSecondAStallBegins` fails on the code from before this fix. With the first part, the tester's `hang_early_in_a_second_*.py fault=store` blamed the cut-off host for good in none of ten jobs, and for one window in three. It was not run again with the second, and the script with real DDP was not run.

**Cost.** If the cut-off host is itself the one that hangs, it may be named one step later.
