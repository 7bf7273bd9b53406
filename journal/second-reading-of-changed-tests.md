# A second reading of changed tests

**Problem.** The lazy engine, placement, fleets, early answers and shedding changed many tests. Each change needs a reader who did not write it, to say whether the test is still as strict.
The reader was a model. It read the changes from 272bef92 to 5dc79c10, and built and ran nothing. This entry describes the tests as they were at that commit.

**Result.** No check of acknowledged events, of `complete` or of replay was eased for a job that does not shed. One deleted test had no replacement, three tests became weaker, and seven mutants no longer applied.

## Weaker

| test | change | finding |
|---|---|---|
| `SendFinder.FindsTheFirstOfAnIdentity...` | It was deleted with the packed timelines. | The new search also scans first and makes a table later. Its direct test has only distinct, small seqs that are all present. The code reads as right, but the test should be ported. |
| `Recovery.WorkThatWasMissedLongAgoDoesNotHideAHotKey` | The first fault lasts 13 s, not 14. | The old input now fails: that fault is named a window sooner, its debt is larger, and the hot key is named later. The edit hides that small cost of quicker leads. |
| `Segment.IsSmallWhenEmptyOrTiny` | One send may take 104 bytes, not 80. | Accepted. It is the price of the summary and the index, and has three bytes of slack. |
| `test_a_store_that_is_too_small_still_lets_reports_go_on` | None, but its events take 29% fewer bytes. | Its rate should rise to 113,000, as the export tests' did. |
| `scripts/simulate-mutants` | Seven of 154 patterns no longer match exactly once. | They are in `arrivals` (two), `archive` (two), `elastic_run`, `segment_store_deleting` and `etcd_client`. The script is outside CI, so nothing said so. |

## As strict

The last column says whether the author had listed the change.

| test | change and reason | listed |
|---|---|---|
| `Packed.*` | It went with the code that it tested. | yes |
| `Builder.*`, now `Timeline.*` | It has the same oracle and seeds, and also checks the runs between waits. | yes |
| its bound on memory | It is half a byte an event, not 8, but the load has no messages now, and the segment's own bytes are not counted. The two cannot be compared. | no |
| `WorkThatOutgrowsItsBoundIsStopped` | 400 workers now fit, so it has 1,000. A window's bound goes by unpacked answers, as in the product. | yes |
| etcd's client and frontend | The cases are the same over gRPC, with new ones for silence and an oversized request. | yes |
| two of the segment store | A slice leaves memory by another call. | yes |
| the export tests | A higher rate restores their megabyte a second. | yes |
| the limit of a slice | 72M events meet a limit of 2^26, with the same exact sums. But it has no more time to record them than 40M had. | yes |
| `test_an_overdue_report_takes_the_verdicts_place` | The straggler is the late worker. The old case now has an early answer, which `test_early.py` checks. | yes |
| the page's title | It waits for the same exact text. | yes |
| the sample of format 3, and later sections | That format is unreleased. The samples of formats 1 and 2 are untouched. | yes |
| `deliver_backlog` | It waits for its own job alone. The run's end waits for all. | yes |
| the census, wiretap and oracle, for placement | They reduce to the old rules in a plain cluster. The quorum comes from the product's span, but the census takes its count from the run's layout. | yes |
| the census and oracle, for fleets | A peer owes only the reports of the jobs that it serves. The product says which, but `check_servers` demands enough servers. Outside a fleet every peer serves all. | no |
| `Pair.ASegmentThatOnlyOneHolderTookIsCounted` | It cuts off the slice's last two holders, not two fixed peers, and counts copies of the one segment in question. | no |
| `one_job_too_many` | Peers get 256 MB, at which the limit is still 256 jobs. | no |
| `rules_test.yml` | An alert's exact description is longer. | no |
| `overload`, `overload_on_one_core` | Windows may be shed, but the present must be within 10 s, and all must be complete 15 s after the end. Shedding is a violation in every other scenario. | yes |
| the oracle, for shedding | A shed slice is a cause for listing a worker, and must be listed. | yes |
| its checks of overlaps and hand-overs | They also excuse a shed slice. Nothing changes in a window that shed none. | no |

The Spark, PyTorch, Dask and virtual skew tests became stricter, and the removal of a cut-off member is no longer expected to be late. The other edits are renamed calls, moved code and new cases.

Two things limit what the simulation shows:

- **Its oracle takes the product's word that shedding was needed.** Jobs in ordinary runs are too light to shed, so only `Overload.IsNot*` and the fault scenarios can catch needless shedding.
- **Every seed tells a new story,** as each tick of a run of faults now draws a number for the early reader. A seed that once failed, such as 57030686, proves nothing about its old bug by passing.

## Four earlier commits

| commit | finding |
|---|---|
| 9b387767 gives a dismissed process 1.3 s. | Sound. A longer wait can only add events and remove listings, and the oracle was not changed. The race is still there for a watermark that is over 300 ms late, and costs a needless listing. Its only test is a seed. |
| 80389272 lets signals reach Flink. | Sound. It changes how the test starts Flink, and no assertion. |
| 372206de resumes an export from before its break. | As strict. It demands the same 410 and the same words, at a place that must have been retired once the export has broken. |
| 272bef92 names a partition that has newly grown. | It adds an exact test and eases none. The rule needs no symptom, and no new test has a partition that grows harmlessly. |

## Threads and real time

The reader found no data race or dangling reference in the handshake threads, the lanes' wake-ups, the gRPC channel, group commit, the pool of buffers, the race among peers or the pulling walk.
It did find a likely false report from ThreadSanitizer. The relay reads an exception that another thread may free, and the count that orders the two is inside libstdc++, where the sanitizer cannot see it. Joining that thread first avoids it.

Shedding also reaches older tests. Those of retention, pins and a full budget have jobs of over 500,000 events a second, and some demand complete reports. A starved machine can now fail them, where it only slowed them before.

## Afterwards

45998fa8 ported the deleted test, restored the small store's rate, gave the slice of 72M events more time, mended five mutants and joined the relay's thread. The reader wrote that patch. The archive's two mutants are still stale.

The reader also checked the later changes, up to 28042752.

| test | change | finding |
|---|---|---|
| the poison scenarios | The poison strikes as a name is copied. | As strict. Some peer must still die of it. |
| a paused Flink source, and one Spark query | Each waits for its own precondition. | As strict. Their assertions are the same. |
| exits from a static job | The first worker makes contact before the busy one starts. | As strict. |
| `Service.CommitsAndFollowsThroughMembersAndOthers` | A read's revision must lie between two writes, where it had to equal the first. | Accepted, since witnesses take revisions too. A member that echoed the revision asked for would still fail. |

## Read by someone else

- 45998fa8 only adds a test, raises one test's load, gives a flood more time to begin, and joins a thread sooner. It eases nothing. The test whose load it raised then caught a fault of shedding, though that failed at the old load too.
- 8220fa41 excuses a hung disk only on a fleet's peer that keeps no running job. Such a peer writes no report, so it cannot be behind on them. The check that the ledger is still trimmed stays.
