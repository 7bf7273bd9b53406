# 48, and three leads from reading

| how it showed | cause | fix | test |
|---|---|---|---|
| 48, a documented limit: when a real worker of `holdup synth` died, all exited, so the fault could not be shown. | A broken connection threw. | The others wait until they are interrupted or their time is up, and only then fail. | `test_the_others_wait_for_a_worker_that_dies_until_their_time_is_up` |
| A paced job dropped events though it waited on `holdup_room`. | That told only of the ring. A job that ran ahead of the spans filled the buffer. | There is no room for a worker that is ahead of the present while the buffer is half full. Waiting for any full buffer would have hung such programs in an outage. | `APacedJobThatRunsAheadAndWaitsForRoomDropsNothing` |
| A two-line trace that named worker 16383 took `analyze` 6.6 GB. | One window was in hand for each thread, and only segments counted towards the batch, not the tables with a row for each worker. | The tables count. Jobs of thousands of workers have fewer windows analysed side by side. | `test_a_short_trace_of_the_most_workers_takes_little_memory_on_many_threads` |
| A cgroup's limits were missed if its path had a backslash or a space, as systemd's names do. | The kernel escapes those in `mountinfo`. | They are unescaped. | `Cgroups.AreFoundThroughEscapedNames` |

The tester of the clients suspected the second, the tester of the commands the third, and the tester of outside assumptions the last.
