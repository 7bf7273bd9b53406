# After a restore, jobs that had run on never delivered again

**Found by** a tester of the operator's tools, who restored a backup that was over five minutes old while its jobs still ran.

**How it showed.** A job got exactly 15 more complete windows. Then all was buffered, the job was closed as silent, and the cluster said Healthy. It needed the catch-up to take over 16 s.

**Cause.** The library kept the spans of the lost history. The restored ledger made one long span over the same windows, but a look-up takes the nearest earlier start, which was a stale short span that had ended.
So those windows seemed to have no span, and every Locate brought the same answer.

**Fix.** A span that is learnt replaces those that begin inside it.

**Test.** `Directory.ASpanReplacesThoseThatItCovers`.

**Cost.** None. A job on an older library must be restarted after such a restore.
