# Small reports

**This is not in the product.** [The patch](small-reports.patch) applies to 74723ff6, conflicts in four files with later work, and has both steps with their tests and pages. [What is left](#what-was-run-and-what-is-left) is at the end.

**Problem.** A job's reports took about 0.9 GB a day on each of three disks, so the default budget held half an hour of a fleet. The goal is 60 MB. Over half of a stored report was the judge's state, which only the next window needs.

## Where the state goes

| option | why not |
|---|---|
| The engine returns two strings | Hundreds of tests and tools chain reports as one string. |
| A new field of the stored record | A fleet's ledger holds the hash of that record, and the receipt already uses the next place. Old records would have hashed differently. |
| A store of its own, beside the raw events | It would need its own copies, repair and restore, and the newest state must outlive the raw events. |

Chosen: the engine appends the state as one more field, after the report's digest. The store cuts that off and keeps it in a skippable Zstandard frame behind the report. So it is replicated, recalled and restored with the report, and no call between peers changed. It is dropped only by packing.

**Wrong guess:** that `past` was the whole state. The objectives' packed history, 300 bytes that change every second, was in the report too. It moved with the rest.

## The pack

Bytes for each of up to 300 reports of recorded drills, text only. The last two columns still have the objectives' history in the text.

| recording | stored before | state apart | the prototype's columns | a series for each row |
|---|---|---|---|---|
| attribution-waves-59 | 10,546 | 3,895 | 722 | 611 |
| classifier-flat-out-1 | 5,976 | 1,820 | 282 | 256 |
| clicks-paced-1 | 9,127 | 3,521 | 784 | 495 |
| payments-paced-1 | 12,599 | 4,232 | 852 | 729 |
| spark-als-flat-out-1 | 7,301 | 2,127 | 450 | 354 |
| trips-flat-out-5902 | 17,912 | 3,870 | 1,093 | 1,023 |

The prototype subtracts the value a fixed number of rows back, and gives each column to Zstandard. Real reports have lists that change in length and order, so ours tells a row by its strings and its first number, tries six predictors for each, and range-codes the distance. It also takes the numbers out of sentences. That saves 6 to 37%, and unpacks about as quickly: 0.06 to 0.22 ms a report, against 0.05 to 0.19. Packing took 0.14 to 0.39 ms, and the check by unpacking comes on top. Each keeper packs for itself, so a small job costs roughly another 0.6 to 1.8 ms of CPU a second. Packing once and copying the pack would save two thirds of that.

Zstandard at level 15 saved 17 to 141 bytes more, and took six to thirteen times as long as level 9.

A manifest's ten digests would be 80 bytes that cannot be compressed, so a pack drops them. It keeps the keys: without those, an export would take the window for an empty one. It keeps the hash of each whole record, because a fleet's ledger that is restored from an old backup compares its receipts with the peers' reports.

## When to pack

Only once the raw events of all a pack's reports are retired. A pack keeps its last state, so the report after it can always be exported.
A job whose raw events are kept for long, as one small job in a cluster of its own, therefore packs late. Packing at once with the states, and again without, would about halve those reports, and was not built.

The first design unpacked under the store's lock, where each pack would have delayed every job's new reports by some 60 ms. A read now takes only the links under the lock.

## Whole days

`serve_day` repeats a recording's 400 reports for a day, with no manifests. The machine's load was over 60 on 32 cores, and each version ran once, so the times are rough.

| clicks-paced-1 | before | packed |
|---|---|---|
| a day on disk | 814 MB | 40 MB |
| reading an hour over HTTP, three times | 0.27 to 0.59 s | 1.8 to 12.5 s |
| reading the day | 17 s | 31 s |

In a live cluster, a synthetic job of 30 workers took 19 KB a report with its state, and 841 bytes in a pack with its manifest, which is 73 MB a day. **So the goal of 60 MB is met by small jobs and missed by larger ones,** and reading old reports is slower.

## What was run, and what is left

| tests | with the patch |
|---|---|
| `store_test`, with a power cut at every step of packing; `api_test`, `early_test`, `traces_test`, `formats_test`; `test_packs.py` | All passed. |
| `analysis_test`; the gate's simulation seeds | They were stopped part of the way. 403 tests and 47 of 98 groups of seeds had passed. `sim_open_943_late` failed, as it did without the patch. |
| `peer_test` | It was stopped part of the way, and no result of the new `PackedReports` tests was seen. `Overload.ByAnElasticJobLeavesThePresentInTime` failed, with 0.487 for a bound of 0.5, and passes without the patch. The cause is not known. |
| Other end-to-end tests, the upgrade from old releases, the sanitizers | None was run. |

Nobody has counted how many packs the simulation makes, or seen the new tests fail without their rules. The metrics' page and the changelog need their lines, and the size of a day in `docs/cluster.md` needs changing.
