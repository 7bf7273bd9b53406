# 1122: a Flink subtask whose service was always very slow pages

**Found by** a tester (a model), with `flink_always_slow_service_pages`. One subtask's service always took 6 or 10 s, and another's 20 ms. All six jobs paged, though nothing had changed. **It is open.**

**Cause, by reading.** A subtask tells its true time only once its first requests are answered. By then the judge has learnt the usual from the quick subtask.

No fix was tried, as it was found too late. Taking an asker's first time for its usual would hide a service that hangs after a restart ([1002](1002-flink-unanswered-requests.md)).

**Test.** `Replies.ThatAreSoSlowForOneThatItsFirstComeAfterTheUsualIsLearntAreNoFault` is expected to fail. Once, a job in which both took 10 s paged as `unexplained`, which has no test.
