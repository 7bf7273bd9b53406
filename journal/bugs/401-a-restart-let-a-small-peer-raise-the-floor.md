# 401: A restart let a small peer raise the floor

**Found by** two testers (models), with `records/restart_lets_small_peer_erase_history` and its twin in `upkeep/`.
One peer had a smaller budget. Restarting another retired 70 to 80% of the raw history.

**Cause.** A starting peer tells a room of 0 until it has read the ledger. That 0 became the median room, so the small peer no longer counted as small.
A peer that was down was left out of the median, with the same result for two small peers of four. That form was found while writing the test.

**Fix.** The choice is one pure function, `may_raise_floors`. A peer that is away or starting counts with its last known room, or as large if none is known, and seconds nothing.

**Cost.** If every larger peer is away, small peers wait 30 s before they raise the floor, and turn sources away if they fill meanwhile. After that, new events come before the history on the absent disks.

**Tests.** `UnequalPeers.ARestartDoesNotLetASmallPeerRaiseTheFloor` and `AnAbsenceDoesNotLetTwoSmallPeersRaiseTheFloor` failed before the fix.
