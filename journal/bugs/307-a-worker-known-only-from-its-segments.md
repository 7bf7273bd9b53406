# 307: a worker that is known only from its segments was not listed

**Found by** a tester, which is a model, and shown by `records/kb307_reopened_worker_unlisted`.

**How it showed.** A process said hello with one finished worker, reopened a second, and was cut off before that window's watermark. Some of the second worker's events
were acknowledged. Later reports called that worker `ended`, and were `complete` once a third process had taken the first worker over.

**Cause.** The table learnt a source's workers and lives only from statements. The seal traced an unnamed segment to its source for that window, and then forgot it.

**Fix.** A segment of a source that has no watermark in the window now adds its worker to the source, and its life to the run. The worker is listed while the source is silent,
and stays listed after the source expires, as any worker does that was running then. The source keeps a set of these workers, so the first statement that names one still yields `missed`.
A single segment with no events is left out, because it may be a relay's note, which belongs to no life.

**Test.** `Owing.AWorkerThatIsKnownOnlyFromItsSegmentsIsListed` failed before the fix. The script and its control pass.

**Cost.** The table has one more field for each source. A healthy job's table and reports do not change.
