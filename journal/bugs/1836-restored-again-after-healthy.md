# 1836: after Healthy, a power cut found the ledger restored again

**Found by** the gate. `test_peers_that_were_copied_after_the_members_*` failed once: after the restore, Healthy and a power cut, reports waited for a dead peer.

**Cause.** Three things could outlast Healthy, by reading. The first was then shown in simulated time.

- Healthy asked only that no peer be awaited. The key `restored` was deleted up to 250 ms later, or however long the commit took.
- A member counted as voting before it had removed its mark from its disk.
- Each member that started from a marked log wrote the key anew, so a slow one could write it after the others had deleted it.

**Fix.** The key itself is a hazard. A marked member is not `voting`. The key is written once, together with a roster that has [the restore's identity](../restores-have-an-identity.md).

**Tests.** `Restore.IsOverInTheLedgerBeforeHealthyIsSaid` holds the last commit up. `MovedMembers.*` look for the marks as soon as the members vote, and then cut the power.

**Cost.** Healthy comes one commit later.
