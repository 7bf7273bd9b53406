# Holes in the guard against crash loops, and requests that ended a peer

**Found by** a reviewer, by reading, except for the last row. No input is known that reaches the first three.

| cause | fix | test, which fails without it |
|---|---|---|
| The engine throws `Error` for a broken invariant, and every `Error` was taken for passing. The job's reports would stop for good. | The third failure of one window with the same message makes it a `fault`. Only steps that have all their data count, so data that is out of reach is still waited for. | `CrashRecords.GiveAWindowUpWhenItHasFailedThreeTimesAlike` |
| The fallbacks that only count ran outside the record of crashes. | Each has its own entry. A last one does without the previous report, which all the others read. | `Undecodable.WindowIsNotCountedAgainOnceThatHasCrashedPeersToo` |
| Sealing and early drafts took attendance outside the record, and an exception in sealing ended the peer. | Both are inside it, and a failed seal is logged and tried again. Drafts have no test of their own. | `Undecodable.WindowIsNotSealedAgainOnceThatHasCrashedPeers` |
| A poll for a window near the largest number crashed a peer, or hung it. The new seeded test of odd requests found this at once. | The windows, slices and workers in peers' requests are checked before their handlers run. | `OddMessages.EndNoPeerNowOrAfterARestart` |

**Left.** A window whose sealing crashed had no fallback, and [now has one](a-fallback-for-sealing.md).
The seeded test runs whole nodes on a simulated ledger, so it does not send the ledger's own requests.
