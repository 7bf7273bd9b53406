# 1921: a hung Spark query met `latency` while another query ran

**Found by** a tester, with `spark_hung_stream_beside_another.py`.

**How it showed.** One of two streaming queries hung in its store for 130 s. The latency read 0.56 s, which silenced the page.

**Cause.** Latency came from outputs alone, and any query's output made it current.

**Fix.** The plugin keeps a lag for each streaming query, which grows from a batch's start until its commit, and tells the greatest. It does the same for any other query that a later one has overtaken. This is a form of [1804](1804-objectives-met-in-an-outage.md).

**Tests.** `UnfinishedWork.AStreamsLagCountsBesideItsBatches`, and `test_a_query_that_a_later_one_has_overtaken_tells_its_age`.

The other query's outputs still counted as `progress`, which was [2093](2093-2095-spark-queries-that-hang.md).
