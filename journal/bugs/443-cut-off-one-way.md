# 443: peers that could not call out kept their turns

**Found by** a tester, with `records/zone_cut_one_way_stops_reports` and `records/two_peers_cut_one_way_stall_reports`. Reports fell 45 s behind.

**Cause.** A peer kept its turns as long as it answered pings and followed the ledger. One that could reach no quorum of holders also claimed its window afresh with each failed round of questions, and the others honoured that for 10 s.

**Fix.** A peer notices which peers ping it and do not answer its own pings. If those are more than the cluster can do without, it says that it is cut off, and is passed over for turns, questions and early answers. A publisher whose question has failed at every holder claims its window no more.

**Tests.** `Placed.AZoneThatCannotCallOutLosesItsTurns` and `TwoPeersOfFiveThatCannotCallOutLoseTheirTurns` failed before. `TheOthersKeepTheirTurnsBesideAZoneThatCannotBeCalled` guards the mirror case. The simulated network had no such fault: its cuts stopped replies too.

**What failed.** With calls that time out, the stories passed without the fix. They show the bug only when barred calls are rejected at once. The scripts drop packets, and so cover the other form.

**Cost.** A field in the answer to a ping. Reports can be a few seconds late while the cut is found.
