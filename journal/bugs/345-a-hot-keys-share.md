# A hot key's share is wrong while its records queue (345)

**Found** by a developer, a model, by reading. In a scripted stream, a key with 60% read 47% if its stage had never kept up, and 34% or 77% if a filter changed with it.

**Cause.** What a flat-out worker is sent was reckoned only from its stage's usual part of what the sources read.

**Fix.** Light keys are spread about evenly, so the other workers' loads and the light keys' part of the culprit's records give a second estimate. It is used where there is no usual part, or the two differ over twofold.

**Tests:** `Clues.AKeysShareNeedsNoPastInWhichItsStageKeptUp` and `Clues.AKeysShareOutlastsAChangeInAFilter` failed before.

**Left.** A smaller change in a filter still shifts the share. There is no second estimate if light keys are under 5% of the worker's records, and it is poor where there are few keys.
