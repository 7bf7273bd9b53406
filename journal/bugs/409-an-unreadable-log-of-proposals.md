# 409: One unreadable log of proposals stopped jobs

**Found by** a tester (a model), with `stalls/unreadable_proposal_log_stops_jobs`.

**Cause.** The peer could never say that it lacked a report, so an aged-out body was never taken for gone. That is 408, with a live peer in place of the dead one.

**Fix.** 408's rule covers it. Once the peer is current it has all that the file could hold, so it answers again. The file stays.

**Test.** `FleetHistory.AnUnreadableLogOfProposalsStopsNothing`.
