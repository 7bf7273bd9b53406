# 109 and 130: etcd's database and watch were trusted

**Found by** the tester of the core (109), and the model that read holdup against the source of the software that it uses (130).

**109.** After a power cut, one flipped bit in one member's database changed a job's `next` window. Its peer sealed from that and committed the damage to all, so acknowledged events got no report.
etcd checks its log but not its database, and a compare-and-swap compares only revisions.

Each value now ends with a mark and a checksum of key and value. Older releases read one MessagePack value and pass over the rest. A member that meets a mismatch stops, and its log counts as damaged.
Comparing the members' hashes would cover more, but of two that differ it does not say which is right, and a recovery starts only two.

A damaged leader could also send its database to a learner, which would make two bad copies of three. Waiting until the others have loaded is not enough, as damage can come after the load. So before
it erases its own log, a rejoining member has both others read all that they hold.

That left damage that loses a key, brings one back or changes a revision. A digest of all keys inside each transaction would make every commit conflict with every other. So each member writes a *witness*
every 2 s: a digest of the keys and revisions that its watch has shown it. Each transaction also writes the list of its own keys, since a flipped bit can turn one deletion into another that is just as plausible.
A member checks that its database leads from its last witness, by those lists, to what it holds. It believes only its own witness: one shared digest, once wrong, would have condemned all three.

The list at first went with deletions too. The next tester saw that a full ledger, which refuses any put, could then never be trimmed. They now go without it while the ledger is full (`RealEtcd.AFullLedgerTakesDeletions`).
Two damaged databases are two failures: both count as empty, and the operator must give them up. No test shows that.

A new tester of the core showed that a bit which flips in a running member stayed unseen under Healthy, until one lost disk needed two give-ups. Each member now reads its database every 10 s, for a fiftieth of the time at most,
and only while the other two can spare it. **Left:** the values that an older release wrote, and its transactions of the last 2 s; and a database that lacks its last transactions whole.

**130.** etcd before 3.4.34 leaves deletions out of a watch that starts exactly at the compacted revision. The watch now starts one revision earlier and skips that one, so etcd cancels it instead.
etcd 3.5 before 3.5.26 can leave promotions out of its database, from which 3.6 takes the members, and every restart here is a promotion. A 3.6 member now does not join an older one, and says what to install.
No 3.6 could be had, so only the refusal is tested.

**Tests.** `FlippedBit.*`, `FlippedBitWhileRunning.*`, `RealEtcd.AWatchFromBeforeACompactionMissesNoDeletion`, `Versions.NoneMovesOnFromOneThatForgetsPromotions`.

**Cost.** 24 bytes a value, one more small put in each transaction, and three more writes every 2 s. A member loads about 0.1 s later. A rejoin waits for one more read of the ledger by each other member, 5 s at most.
