# 1163: Reports waited for a peer that `status` no longer named

**Found by** a tester (a model). A peer lost its disk, the others were upgraded, and reports stopped. After `admin remove` they still did, and nothing said why.

**Cause.** A holder that has restarted cannot vouch for what its last boot took, so a window then needs all of its holders, or an operator's `give-up`. That is the rule for two failures, and a plain restart shows it too.
`status` leaves out removed peers, and only the peer whose turn it was knew whom the seal waited for.

**Fix.** Every peer now finds in the ledger the removed holders of a window that is 10 s overdue. `status` names them, with the command to run.
Letting `remove` give the peer up was rejected. A peer may be removed after 10 s of silence, and still return with the only copy of acknowledged events.

**Tests.** `LostHolders.OneThatWasRemovedIsStillNamedByEveryPeer` and `JobStates.ARemovedPeerThatReportsWaitForIsNamedWithItsRemedy` failed before the fix. On real processes, all three peers now name it, and reports resume after the order.
