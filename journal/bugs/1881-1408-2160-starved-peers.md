# 1881, 1408, 2160: starved peers

**Found by** the runs on 400 machines (1881, 1408), and the run on nine that checked the fix (2160). Models ran all of them.

**How it showed.** One peer of three that lost 45% of its time to its host doubled every report's delay. With two starved, reports came up to 26 s late.

**Cause.** A peer was slow only if its loop was late for over half of the last 0.4 s, and three times as much as most others. So 45% counted only now and then, and two peers of three never did. Even a slow peer was sent two thirds of the segments, and kept the ledger's lead.

**Fix.** [Such peers give way](../starved-peers.md). The tests are `StarvedPeers.*`, `Placement.ASlowPeer*`, `Placement.TwoSlowPeers*`, `Supervision.AStarvedPeers*` and `CpuMeters.CountWhatAHypervisorTakes`.

**2160 is open.** Every segment and every fence needs one of the two. With 16 spinners on each, at 60M events a second, they could not store the second copies, their loops stood still for seconds, and polls timed out. No window was sealed for 45 s, and shedding began only 39 s into the job. ab6f0911's reports were as late. Shedding should begin when deliveries are late, before any seal. `StarvedPeers.TwoThatHardlyRun*` shows only the late reports, as the simulation has no cost for a byte.
