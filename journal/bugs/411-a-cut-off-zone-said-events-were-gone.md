# 411: A cut-off zone said that the cluster had no events

**Found by** a tester (a model), with `records/cut_off_zone_says_events_aged_out`. A peer answered 410 for events that other zones served.

**Cause.** Only a peer that reached no other at all answered 503.

**Fix.** It answers 503 whenever the peers that did not answer could hold all the copies, or when some did not answer and the ledger is out of reach. Clients then try another peer.

**Test.** `Placed.AZoneThatIsCutOffDoesNotTakeTheOthersEventsForGone` fails with the old rule.
