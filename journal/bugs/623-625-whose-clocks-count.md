# 623 and 625: whose clocks count

**Found by** a tester.

| how it showed | cause | fix | test, which failed before |
|---|---|---|---|
| A peer with a slow clock was stopped, and its replacement's was slow too. Cluster time went back a minute, and events were refused (`stopped_peers_clock_still_votes`). | A silent peer's last reading voted until the peer was removed. | It votes only while the live peers are fewer than three, or no majority. | `RollTest.AStoppedPeersClockDoesNotVoteBesideItsReplacements` |
| Three peers restarted while four were dead, and never became ready (`restarted_peer_never_learns_time`). | The time needed the clocks of half of all peers. | A peer that has never answered is awaited for 10 s. | `RollTest.PeersThatRestartLearnTheTimeThoughMostOthersAreDead` |

**Cost.** A minority that restarts with the ledger, and can call no other peer, goes by its own clocks.
