# 40, 41, 42: windows that crash peers or outgrow the ledger

All three were documented limits, found by reading.

## 40: a segment that crashes the decoder

**Cause.** A window that crashes the analysis is only counted, but the census decodes too, and its crashes were not recorded. So every restart would die of it.

**Fix.** The census has its own entry in the record of crashes. When that bars it, the window is counted from its segments' headers. That was once turned
down because headers do not say who dropped events. So it vouches for nobody: every worker is listed as having dropped some, as for a malformed segment. The choice is
committed with the report. It costs one more death of a peer, once.

**Test.** `tests/peer/undecodable_test.cpp`. No such segment is known, so the test writes the record by crashing a process of its own.

`scripts/fuzz` had no seeds with vital signs, outside systems or segments of version 1, and now does. Ten minutes on each target, on a busy machine where the engine got only 6,355 inputs, found one fault: a number of over
64 bits in an export's note was converted to an integer, which is undefined. It is now refused, and is in `tests/data/findings/trace`.

## 41: several deaths before a window is barred

Barring after one crash would be wrong: it may come from damage done elsewhere in the process, and a report that says `fault` is for good.

**Fix.** After one crash each step on that window is first rehearsed in a forked child, while no other analysis runs. A child that crashes leaves the same note as the peer would have,
so the window is barred with the peer alive. `CrashRecords.CostAPeerOneDeathAtMost` had been an expected failure.

**Cost.** A fork and twice the work for each step of a suspect window, during which that peer analyses nothing else.

**Left.** The first death remains, and a job that goes on poisoning windows costs one more before each longer bar. Only doing all analysis in another process would spare those.

## 42: a manifest that etcd refuses

16,384 workers that all restart in every slice make a manifest of 1.7 MB, and on many peers each holder admits its share. A holder cannot refuse this alone: a job of that size
may rightly start within one slice, and it does not see the other nine. Packing the keys tighter gives 1.0 MB, but each slice admits twice the job.

**Fix.** A manifest in several records was thought to be needed. But the limit of 1.5 MiB is only etcd's default, and peers start etcd themselves. They now allow 9 MiB, and the most that holders admit
makes 6.7 MB. Such a window's events are only counted. Sealing pauses while a job's unpublished manifests have two million keys.

**Tests.** `Manifest.OfTheMostWorkersRestartingInEverySliceFitsTheLedger`, and `Service.KeepsAManifestOfMegabytesThroughARestart` on real members. No such job was run.

**Cost.** It holds once all members are upgraded. On crowded cores a commit of 9 MiB timed out once before it got through, and other jobs' commits wait behind it.
The mirror's size with hundreds of large jobs was not looked into.
