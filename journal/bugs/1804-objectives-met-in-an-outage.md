# 1804: objectives read as met in an outage

**Found by** testers, with `flink_dead_sink_meets_its_objectives.py`, `flink_latency_objective_misses_a_slow_service.py`, `flink_latency_of_a_stuck_partition_is_averaged_away.py`, `stuck_partition_meets_the_latency_objective.py` and `shed_job_meets_a_breached_objective.py`. The Spark form had no script.

**How it showed.** A sink that wrote nothing for 98 s met all four objectives. Results that were 4 s late measured 0.01 s, and a partition that was 85 s late measured 17 s, or 0.14 s where outputs told their latency. A Spark stream was 118 s behind with `latency=20s` met. A shed job claimed three times its throughput. While objectives read as met, nothing else pages.

**Cause.** Each measure read only what had gone well: the results that came, the records that sources read, the slices that were kept. Waiting input counted as all backlog over all throughput, and only where no latency was told. No event showed Flink's output buffers or a Spark stream's unread input.

**Fix.** Latency is at least [the age of the oldest unfinished work](../unfinished-work.md). The Flink agent and the Spark plugin tell what no event shows, as the sign `held_ns`. A stage whose workers are all stuck ends progress and throughput. An estimate with a blind spot has the note `unseen`: it can be breached and cannot be met. A shed window gives a rate only where the judge would take one from it.

**Tests.** `UnfinishedWork.*`, `OwnGaps.WorkInTheKeptPart*`, `test_output_that_waits_in_buffers_tells_its_age`, `test_a_stream_that_leaves_files_unread_tells_its_lag` and `test_a_streams_lag_is_the_age_of_its_oldest_offset`.

**Cost.** A report's state holds up to 64 short histories while queues stand. The agent takes a lock and reads the clock twice more for each buffer. A Spark stream with no rest between batches has twice the latency that it had, which is its true one. Jobs on the 0.6.0 adapters lack the two new measurements until they restart.

**Checked again** after the fixes of [2093](2093-2095-spark-queries-that-hang.md) and [2118](2118-a-consumer-that-hangs-on-its-database.md). All five scripts paged, and none of the three of 1812 did. Each ran once, without its control.
