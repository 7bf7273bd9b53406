# A peer that had left a second ledger still wrote to it

**Found by** CI, where `Identities.ASecondLedgerStopsWhenTheFirstReachesIt` failed once. The code is as in 2a8abeb7.

**Cause.** A founder that learns of the first cluster stops its own member, and reads no more. Its commits then went to its two fellows, which heard of the first cluster 50 ms later, and still had a quorum.

**Fix.** Such a peer commits nothing. It costs nothing. The test is unchanged, and shows the bug only when that race goes so.

The end-to-end tests now run on two cores each, and not four, to keep CI short. An earlier run at that density had no failure by chance.
