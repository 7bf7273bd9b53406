# 1815: a Flink stream with no input paged, and a Spark stream did not

**Found by** a tester, as a lead.

**How it showed.** Any Flink stream whose input paused for a minute paged as `starved`, though its sources told an empty backlog. A Spark stream with no input never paged, and even met `throughput`.

**Cause.** Spark's driver was excused as an idle cluster, and nothing excused a stream's readers.

**The rule.** A job that has done all that it was given is not harmed. A team that wants a page for a dry topic sets `throughput`. The other rule, that no input always pages, would wake the owner of every stream that is quiet at night, for a fault that is not in the job.

**Fix.** The verdict stays `starved`, and its health has `keeps_up` if all readers tell that nothing is unread, no work is held and no events are lacking. A reader that tells no backlog may be stuck, so that still pages. So does one idle partition that holds back the others' watermark. A Spark application with a live query is no idle cluster, so it breaches `throughput` as a Flink job does.

**Tests.** `FinishedWork.AStreamWithNoInputKeepsUpOnlyByItsOwnWord` and `UnfinishedWork.AStreamsLagCountsBesideItsBatches`.

**Cost.** A connector that has lost its broker, and whose `pendingRecords` stays at its last value of 0, no longer pages without `throughput`.
