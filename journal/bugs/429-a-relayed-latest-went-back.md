# 429: a relayed `latest` went back

**Found by** a tester, which is a model, and shown by `fleet/relayed_latest_goes_back`.

**How it showed.** When a keeper resumed from a pause, peers that relay for it served an older report than they had just served.

**Cause.** A relay took the first keeper that answered, and keepers get a report at different times.
The same held for `reports`, `timeline` and `incidents`, and for a peer that relayed a job and then became its keeper.

**Fix.** A peer remembers the newest report of each job that it has served, in any way, streams included. It sends that with each relayed request.
A keeper whose store ends earlier answers 503, so the next is asked. The peer holds its own store to the same rule.

**Not done.** The tester suggested comparing with the head that the relay has read from the ledger. That is too weak, as a keeper can be ahead of the relay's view.
It is also too strong, as every keeper would refuse while it fetched a new report.

**Test.** `ThreeKeepers.ARelayNeverServesLessThanBefore` and `ANewKeeperNeverServesLessThanItRelayed` failed before the fix, and `ARelayNeverServesLessThanItHasStreamed` fails if streams are not watched. The script and its control pass.

**Cost.** If the only keeper with the newest report dies, readers get 503 until another has fetched it. The memory lasts 15 to 45 s, so that a job whose last reports are lost for good can be read again.
