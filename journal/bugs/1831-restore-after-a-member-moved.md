# 1831: a restore never healed, or never started, if an etcd member had moved

**Found by** the tester of the operator's tools (`restore_after_replacement_never_heals.py`, also with `gone=2`).

**Cause.** Peers keep the roster with the highest revision, and a restore takes revisions back. A copy from after the move therefore outranked the restored ledger for good. With two members moved, the one log that was left could not start either: an empty member was enlisted under the id that it had in that log, and the new members had none.

**Fix.** Rosters rank first by the identity of the last restore. The latest log goes on as etcd's only member, writes the roster that the peers last heard of, and the others rejoin as learners. Enlisting is gone. Without `holdup restore`, a quorum that hears of a later roster than its own begins a restore. [The design](../restores-have-an-identity.md) has the options.

**Tests.** `MovedMembers.TakeOverFromALogThatHasNeverHeardOfThem`, `MovedMember.ShowsThatOldDisksHaveLostWrites`, and `Supervision.ALogThatGoesOnAloneTakesNoWriteAndOutlastsAPowerCut`.

**Cost.** holdup now writes one record into etcd's log, which it only read before. Every restore makes the other members copy the ledger, even if the copies were of one moment.
