# 811: a slow service under Flink's asynchronous I/O got all-clears

**Found by** a tester of the clients (a model), with the job `lookup` of `twelve`. Look-ups went from 20 ms to 5 s, and so did the records' age. All 44 reports said that there was nothing to fix.

**Cause.** The agent saw the service only when the operator's queue was full. With room in it no thread waits, and the path from an output ends at the answer, as if that were input.

**Fix.** The agent times each request, and tells the mean as a new sign, `reply_ns`. The judge learns each stage's usual from healthy time, and keeps it through a rescale. Answers that stay
far later are a `slow_dependency`, and their delay is added to the job's latency.

I rejected, without trying it, calling every idle moment with a request in flight a wait for the service. A healthy job nearly always has one, so its paths would all end there.

**Tests.** `Replies.*`, of which two fail without the judge's part. The job then named the service in 44 of 44 reports. My first version never confirmed the finding, as it gave it no cost; the unit test caught that.

**Cost.** Each request costs two readings of the clock and a small object, which was not measured. Segments need no new version, since readers pass over signs that they do not know.
The hooks were compared with the source of Flink 2.0.0, 2.3.0 and 2.4.0.

**Left.** Several asynchronous operators in one chain share a mean. An asynchronous sink's requests are not timed. The first two reports after the late answers begin can still be `fine`.
