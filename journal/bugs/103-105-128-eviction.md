# 103, 105 and 128: the store evicted the wrong events, or none

**Found by** the tester of the operator's tools (103, 128) and the tester of the core (105).
The first fixes were made in a sitting whose notes were lost. This is written from its commits, so its wrong guesses are not known.

**103.** Eviction went by the order of writing, and repair copies newest first, so a drain onto new peers evicted the newest events. It now goes by each log's newest slice.
A copy that no report needs evicts only older events, and its refusal marks the window as too old for that peer.

**105.** A disk that was full for 10 s evicted all it could, even when that did not reach the reserve, and nothing copied it again. Now a store evicts nothing in vain.
When a disk that made it evict has a quarter more room again, it counts as a lost disk and repair runs.

**128.** Only a write evicted. The watcher of the disk now does too.

**A backup unpacked over a directory** left new indexes beside old logs, so the peer listed segments that it lacked. An index is now checked against three of its log's segments, and a short
chunk of reports against the next.

**Restarts of a full store**, found later by a new tester of the core: each start reused an evicted log's file, which counted at its full size however little was written. 24 restarts cost half of the
retained windows. A log that is under seven eighths used is now cut to size when it is finished or recovered.

**"Disk full" outlasted its cause**, by the same tester: after a write failed with bytes free, as with no inodes, only a segment's write cleared it. The watcher now writes one block to find out.

**Tests.** In `tests/store`: `EvictsTheOldestEvents...`, `EvictsNothingForADisk...`, `TakesOldCopiesAgain...`, `ALowerBudget...`, `DoesNotListWhatALogFromABackupLacks`,
`RestartsOfAFullStore...` and `KnowsWithoutAWrite...`; and `simulate --upkeep`.

**Cost.** Three reads for each log at a start. A log that was cut is slower to write again than one that is reused whole.
