# 319: a member could not finish loading a large ledger

**Found by** a reviewer (a model), by reading.

**Cause.** A scan reads all keys at one revision, and etcd keeps only 5 to 10 s of history. A longer scan failed, and began again with nothing.

**Fix.** After a compaction, the scan lists the keys at a new revision, and reads only those that it lacks or that have changed. The periodic inspection uses the same scan.

**Test.** `RealEtcd.AScanThatCompactionsOvertakeReadsOnlyWhatItStillLacks` failed before. No member was restarted beside a ledger of hundreds of MB.

**Left.** One stalled inspection still puts the next off fiftyfold. That delays only the finding of damage, as a member is also inspected at its start and before it is copied. It has no test.
