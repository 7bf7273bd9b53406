# 700: a dismissed process that runs on, late

**Found by** the simulation, when another change gave `--elastic 27` a new story.

**How it showed.** A coordinator closed the job, which dismissed a process whose events came 2.4 s late. The process ran on. It expired and came back every 3 s, all its events were refused, and every third report was `complete` without it.

**Cause.** A dismissed process has a grace of 1.3 s, and kept it for a minute although it was plainly not leaving.

**Fix.** A process that is heard again after it has been written off has the whole grace. It is still dismissed, so it is only `terminated` when it is killed.

**Test.** `Coordinated.SoHasOneThatComesBackFromMissingItsShortGrace`.

**Cost.** The window in which such a process is killed waits 6 s. The few windows before it first comes back still lose its events, and a later report names them under `missed`.
