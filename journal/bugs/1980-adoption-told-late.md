# 1980: an adoption that was told late did not keep its process on the roster

**Found by** the simulation (`--elastic 78`), once restarted peers took backlogs that they had refused before.

**How it showed.** A vouched process that had never been heard was neither counted nor listed.

**Cause.** A second coordinator adopted it during an outage, and closed before the peers returned. Its watermarks then stated the adoption together with the release, even for windows before that. Only a vouch with no release cleared the mark that a new launch had left on it.

**Fix.** An adoption also clears the mark in the windows that closed before its release.

**Test.** That seed, which is among the gate's.
