# 102, 104 and 112: repair said that it was done, with events on one disk

**Found by** the tester of the core (104) and the tester who followed up leads (102, and 112, which was known as bug 2).
The first fixes were made in a sitting whose notes were lost. This is written from its commits, so its wrong guesses are not known.

**104.** A peer that stuttered during repair was left out of the lists, and segments that nobody listed counted as doubled. One more lost disk took 30 of 30 windows.
Now a window needs a list from every live peer and is tried again in place. A pass is void when a peer that it did not hear returns. It walks all peers' reports, and not one's.

**102.** A pass, or a drain, ended at the first window that any peer had evicted. Now that peer is only left out of the targets.

**112.** A 0.3.0 peer never looked at repair before saying Healthy. Its code cannot be changed, but it is never Healthy while a peer is not ready. So an upgraded peer
tells older ones that it is not ready while copies are being restored, and only upgraded peers run the pass. **Left:** before the first peer is upgraded, an old cluster is as it was.

**A lead.** Repair did not run while the first peer in line was behind on reports, as the pass waited for that peer's own archive. It now waits for any peer's.

**Tests.** `simulate --upkeep`, with the mutants of these rules. `upgraded_half_way_with_peers_failing_and_rolled_back` takes Healthy from any peer again.
The scripts pass. That of 112 proved nothing on one core, and passed on four.

**Cost.** Healthy waits for the slowest live peer. A pass follows every restart, and a tester measured 5 to 7 ms for each window that still has raw events, on busy cores.
That is minutes for a day of one small job, and was not shortened.
