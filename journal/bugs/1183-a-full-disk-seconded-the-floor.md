# 1183: A full disk shortened a third peer's history

**How it showed.** In seed 1420400106 of `--upkeep`, peer0 was 88% full, peer2 44% and peer3 new. peer1's disk filled, and it shed eleven windows. Two seconds later the floor rose by those eleven windows, which was over a quarter of peer2's store.

**Cause.** A peer raises the floor if any other is short of room too, and a peer that has shed always counts as short. So a full disk gave its vote to whichever peer was fullest, though two others had room for that peer's events.

**Fix.** The shortage of a much smaller peer counts only where fewer than two other large peers exist, since the asker's copies are then needed. Otherwise the asker sheds.

| option | outcome |
|---|---|
| The floor rises only when fewer than two peers have room | Rejected on paper. Large clusters always have two such peers, so all the others would copy their events once more, for good. |
| A small peer never seconds | Rejected on paper. With rooms of 200, 100 and 30, the second peer would shed all the time, to nobody but the first. |
| Require equal budgets, and delete shedding | Not built. It would delete about 350 lines, but a disk that fills would then turn sources away until an operator acts, and unequal budgets are documented to work. |

**A second form came from the first fix.** Of 440 seeds, `--chores 1048` failed the same check, and passes on 0.5.0. A large peer now shed where it used to raise the floor. When an equal became short later, the first peer raised the floor from its own oldest window, and so over twenty windows at once.
A peer that has shed now leaves the floor to those that have not. My first version forbade it outright, and reports stalled for 28 s in `UnequalPeers.SmallPeersMakeRoomOnceNoLargerOneIsLeft`, where every live peer has shed.

**Tests.** `sim_upkeep_1420400106` was the expected failure. `sim_floor_after_shedding` is the second seed.
