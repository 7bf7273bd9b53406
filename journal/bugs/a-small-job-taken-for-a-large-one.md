# A small job was taken for a large one, and lost events

**Found by** `test_a_job_that_overflows_the_disk_budget_costs_another_nothing`, which failed once on busy cores: 42,315 of the small job's 121,964 events were acknowledged.
With three copies of its jobs on four cores it failed 4 times in 18.

**Wrong guesses.** The urgent claim of [small stores](stores-too-small.md), and the library's shorter queue. A log of the shares showed the cause in the first failing run.
The urgent claim only leaves less room beside the three logs that are kept for small jobs.

**Cause.** A job that was charged more than three logs counted as large, and had to leave those three free. The small job had 20 KB on the peer and was charged 1.6 MB, so it had no room until the other's windows aged out.

| it was charged for | fix |
|---|---|
| A whole log for each that held only its few KB. The other job's batches are larger than a log, so each finishes the open one, however empty. | Only a log that is still being written counts as full. |
| A whole log once the other job no longer needed its part. Found by looking for the same mistake. | Whether a job is small, or is spared the count of copies, goes by its own part of each log. |

A job's share is still measured against all that it keeps from being evicted. Otherwise a tiny job whose reports stand still could keep the whole store.

**Tests.** `Segments.ASmallStreamIsNotChargedForLogsThatLargeBatchesCutShort` and `Segments.ASmallStreamStaysSmallInLogsThatALargeOneNoLongerNeeds`, both seen failing.
The two jobs then passed 53 runs of 53, three or four at a time on four cores. In the 32 that logged the shares, the small job always had room for 860 KB more.

**Cost.** None found. A large job gets the room that was charged for nothing.
