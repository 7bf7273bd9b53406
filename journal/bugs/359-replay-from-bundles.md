# 359: the simulation replayed from no bundle

**Found by** a reviewer (a model), from reading. The oracle computed each job's reports again from the job's first window, with every earlier slice at hand. A user never does that. They replay a bundle, which begins in the middle of a job, and a pin's bundle has only the slices that the reports say they asked about.

**Fix.** `tests/sim/replay.cpp` also writes every other run of five reports with the real `BundleWriter`, cuts its horizon at the published `reach`, reads it with the real `BundleReader`, and replays it.

**Test.** The mutant "a report's note of the slices that it needs" publishes a `reach` of the window's own first slice. Seed 1 catches it with the new check. The old check never read `reach`, so it could not.

**What it found.** Nothing in the product, in 72 seeds of six modes.

**What is left.** The segments come from the oracle's record of what the sources sent, and not from the peers' disks, as the simulation has no HTTP API. The fault scenarios export from real peers and replay that. The census checks that the peers hold those segments.

**Cost.** Half of the reports are computed a third time.
