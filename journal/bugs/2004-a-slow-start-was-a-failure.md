# 2004: a Flink job that took over 3 s to start was reported as down

**Found by** the end-to-end tests on crowded cores, before 0.7.0 was released. Two Flink tests took a report with no workers for one whose workers had all ended, or all had a host.

**Cause.** The fix of 1802 lets the JobManager say that a job is down once it has lacked subtasks for 3 s, from its submission on. A first start often takes longer, and always does where TaskManagers are launched on demand. Such a healthy job began with `restarting` reports that had no workers, and with an incident.

**Fix.** A job that has not yet run whole gets 30 s. A start that fails is still told at once.

**Test.** `test_a_flink_job_that_lacks_its_first_slots_is_down_only_after_half_a_minute`.

**Cost.** A job that never gets its first slots pages after 90 s, and not 63. One whose machines take over 30 s to come still begins with such reports.
