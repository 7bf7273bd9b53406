# 1962: a restore could erase the latest log while it could not be read

**Found by** a tester, by reading. It was not shown on real processes.

**Cause.** A restored log counts as given up, so one whose reads failed counted as an empty disk. An older log then went on, and the latest was erased as its member rejoined.

**Fix.** Recovery waits for that log, and says so, until it can be read or an operator gives it up.

**Test.** `Recovery.ErasesNoBackupThatCannotBeReadYet`.

**Cost.** A restored log that never becomes readable needs `give-up`.
