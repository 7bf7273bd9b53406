# 1050: closing a Java job waited for every job's readers of the time

**Found by** a model that read the fix of [806](804-809-polls-clocks-and-pyspark.md). It was not seen in a real job.

**Cause.** All jobs shared the readers' counts, and a reader counted itself in even after the close. With enough busy readers, a count might never be seen at zero.

**Fix.** Each clock has its own counts, and a reader of a stopped clock stays out of them. A close waits for at most one call of each thread.

**Test.** `test_a_close_waits_only_for_its_own_jobs_readers_that_are_under_way` holds a reader in its call. It hung before the fix.

**Cost.** Each job leaves 2 KiB for good, where it left 8 bytes. Threads share a cache line from 33 readers on, where it was 257.
