# 1830, 301, 822: a restore did not wait for every peer

**Found by** the tester of the operator's tools (`restore_does_not_wait_for_added_peer.py`, `restore_does_not_wait_for_running_peers.py`). Reports that a late peer had were published again with other bytes, and that peer then stayed out. 301 and 822 are the same after a start from old disks without `holdup restore`.

**Cause.** Only the peers in the restored ledger were awaited, so not one that was added after its copy. A peer's word that it had nothing more to show was a plain flag, which a survivor had set long before. Without the command, only a peer that had started with later reports could begin the wait.

**Fix.** [The design](../restores-have-an-identity.md) has the options.

- Each peer keeps the peers' names on its disk, and a job that has run out of spans tells the names in its last ones. Any that the ledger lacks are entered and awaited.
- The word names the restore that it is about.
- Running jobs and peers tell a starting peer the last revision that they saw. A ledger that is behind that begins a restore.
- A peer that has reports compares them only once the ledger lists it. It could otherwise refuse the ledger unseen, beside a Healthy cluster.

**Tests.** `RestoreSaidOrNot.*`, each with the command and without; `Restore.IsNeverHealthyBesideAnotherHistoryThatNobodyCouldName`; `Restore.IsNotBegunByAPowerCut`; and the restores of `simulate --chores`.

**What is left.** If no started copy names the late peer, and no job with a 0.7 library runs, nothing can tell that it exists. Its windows are published again, and the cluster is Degraded from its start.

**Cost.** One small file, written when the peers change. About 25 bytes in each ping and each `Locate`. While a peer starts or a restore lasts, a job's credential can make reports wait for a peer that does not exist, until an operator gives that up.
