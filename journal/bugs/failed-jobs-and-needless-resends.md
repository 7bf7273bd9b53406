# Failed jobs that got an all-clear, and busy cores that were a lossy network

**Found by** the tester of the connectors, on real Flink jobs.

| how it showed | cause | fix | test |
|---|---|---|---|
| A crash loop was `fine` after four minutes, and its page ended. | Restarts counted only if they were a minute apart, and Flink's back-off grows to that. | After a recorded failure, up to ten minutes of waiting do not count. Only the life before it must be short. | `Kinds.AJobThatFailsAgainAfterEachLongWait*` |
| A job that failed for good had no finding, and no harmed second. | Only a lost process could leave a job down. | A job whose workers have all gone within a minute of a failure is `restarting`, with the exception. It is harmed until it is back, or for ten minutes. | the same, and `HarmClock.AJobThatFailedIsDown*` |
| With rivals on all of its cores, a job on loopback was "losing packets" in 26 reports of 40. | A late acknowledgement makes TCP send again what had arrived, and all that was sent again counted as lost. | The duplicates that receivers report are subtracted. The tester's script then blamed the network in none of 40. | `Sampling.WhatWasSentAgainThoughItHadArrived*` |

**Cost.** One failover of a whole job is now a short incident. A crash loop that is cancelled while it is down goes on counting as harm for ten minutes. Each process keeps one more file of `/proc` open.

**Still open.** A JobManager that gets SIGTERM, or loses ZooKeeper, cancels its tasks, so its jobs seem to end cleanly. A TaskManager gets the same call as for a user's cancel.
Only the JobManager knows the difference, and its agent has no way to tell a running task. No fix was tried. `test_a_job_manager_that_is_told_to_stop_ends_no_job` is the expected failure.
