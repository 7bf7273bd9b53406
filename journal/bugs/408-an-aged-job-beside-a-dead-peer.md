# 408: An aged-out job stopped reports beside a dead peer

**Found by** three testers (models), with `stalls/dead_peer_stops_a_returning_job`, `fleet/rerun_stalls_beside_one_dead_peer`, `upkeep/aged_job_blocks_restart_with_a_dead_peer` and `upkeep/aged_job_keeps_fleet_unready`.

**Cause.** To conclude that reports had aged out, a peer needed the word of every other, or of peers that were current. With one dead and the rest restarted, neither could come. The asker did not count itself.

**Fix.** 407's fix ends new digests with no body. For old ones, and for earlier reports, it is enough that the peers which did not answer, or began with empty disks, are too few to have had all the copies.
A digest must also be old enough to have aged out, so a recent report is still awaited.

**Tests.** `HistoryOfFewJobs.AJobThatHasAgedOutKeepsNoPeerUnreadyBesideADeadOne` and `FleetHistory.ADigestWhoseBodyHasAgedOutStopsNothingBesideADeadPeer`.
