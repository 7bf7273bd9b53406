# 306: The last of many incidents lost their events

**Found by** its developer (a model), and stated in the manual as a limit.

**Cause.** A peer pins one incident at a time, and leased only the events that it was reading. The floor could pass those of the onsets that waited.

**Fix.** While eight or more onsets wait for it, a peer leases the events of each, until it has dealt with that one or for ten minutes.

**What is left.** New events still come first, so leases that hold over half of a store are cut. The fix has not been run with hundreds of real jobs.

**Test.** `Pinner.LeasesTheEventsOfOnsetsThatWaitTheirTurn` failed before the fix.
