# 1225: a round of recovery read 64 MB of zeros, and ran out of time

**Found by** a run of CI on a busy machine. Under ThreadSanitizer, three tests of the ledger's recovery failed together with "no answer in time", round after round.

**Cause.** A member has 10 s to halt and say where its log ends. It read the whole log for that, and etcd allocates 64 MB for one in advance. With the sanitizer's shadow memory, those tests spent 10 to 45 s in the kernel even when run by themselves.
I had other tests running on four further cores, which probably made the difference. A real peer is far quicker, but one with a slow disk would fail every round in the same way. That was not tried.

**Fix.** The log is read only as far as its records go, a megabyte ahead at a time. No test's limit was changed.

**Test.** `LogEnds.AreFoundWithoutReadingTheUnusedPart` read 64,000,101 bytes before the fix. No new tester has run it.

**Cost.** An error in reading the unused part no longer counts as an unreadable log.

**Left.** The 10 s do not grow from round to round, so by reading, a full log on a disk that needs longer still holds recovery up.
