# 354: An export that was cut where no worker ran read as whole

**Found by** its developer (a model), as what was left of an earlier fix.

**Cause.** An export in JSON Lines had no last line of its own, so a cut showed only by a worker that had not ended.

**Fix.** Version 4 ends with a note, and is refused without it. Earlier versions are read as before.

**Cost.** Earlier releases refuse the new exports, by their version.

**Test.** `Bundle.ItsJsonLinesAreRefusedIfCutAtTheEndOfALine` now cuts at every line. It used to skip those that left no sign.

**What is left of 354.** A large, slow export can still be overtaken, and `incidents/summaries` is still outside the disk budgets.
