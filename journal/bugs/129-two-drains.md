# 129: two drains at once left two peers

**Found by** the tester of the operator's tools. The first fixes were made in a sitting whose notes were lost. This is written from its commits, so its wrong guesses are not known.

Each order compared the ledger's `plan`, and neither wrote it, so both passed. Now each writes it. Likewise a peer that is not drained is removed only after 10 s of silence,
since one missed ping had been enough.

**Test.** `simulate --upkeep` gives one order too many, at once. The script passes.

**Cost.** `admin remove` of a peer that has just died must be repeated after 10 s.
