# 448: summaries and relays outgrew a peer's memory

**Found by** a tester.

| how it showed | cause | fix | test, which fails without it |
|---|---|---|---|
| 200 jobs with a finding each took a peer of 256 MB past 300 MB (`fleet/summaries_outgrow_memory`). | The index kept up to 255 whole summaries of each job until it had a file's worth, and did not count them. | They count towards the part for timelines, and are the first to go. They are made again from the reports when the file is due. | `Index.KeepsUnsavedSummariesWithinItsMemoryAndSavesThemAllTheSame` |
| 120 slow readers took a relaying peer to 470 MB (`fleet/slow_readers_of_a_relay_outgrow_memory`). | Each relay ran up to 2 MiB ahead of its reader. So did the relay of another peer's pin. | It holds only what every connection is allowed of the readers' part. | `PushedStream.HoldsNoMoreThanItMayForASlowReader` |

Saving smaller files was the other way. With thousands of jobs, their names alone would have outgrown the budget.

**Cost.** A peer that is short of memory summarises each report twice, and relays in smaller pieces.

**A bug that this caused.** Summaries that had been let go were made again from one report at a time, which took ten times as long. Under the sanitizers, on busy cores, two tests
then got a 503. The first answer was to let a test ask again, which was wrong. The reports are now read in batches, the tests are unchanged, and they take 20 and 28 ms, against 97 and 358.
