# 1002: a hung service under Flink's asynchronous I/O got all-clears

**Found by** a tester of the clients (a model), with `flink_hung_service_all_clear`. A job with no watermarks and room in its queue gave no result for 50 s, and 39 of 39 reports were all-clears.

**Cause.** The fix of [811](811-flink-late-replies.md) timed a request only when it was answered.

**Fix.** The agent keeps the unanswered requests. One is overdue after 0.9 s and twice the longest recent answer. With no answers at all, or in an ordered queue, the oldest one's age is the time of a reply.
Otherwise the overdue ones count by Little's law, so half of the requests hanging shows at once, and one lost among thousands does not.

I rejected two simpler measures by arithmetic, without running them. The oldest request's age, and the mean over answered and unanswered ones, both page for a single lost request that delays nothing else.

**The same mistake elsewhere.** At a subtask's start the quick answers come first, and were learnt as the usual of a service that has quick hits and slow misses. The agent now tells nothing until its first requests have all been answered.

**Tests.** `test_unanswered_requests_count_for_what_they_delay` and `test_the_quick_first_answers_are_not_told_alone`. The script now gives no all-clear in 39 reports.

**Cost.** Each request enters and leaves a concurrent set, which was not measured.

**A hang from a subtask's first request** was left at first. It is the usual sequel, as a timeout restarts the job. A JVM now remembers each vertex's longest recent answer, and a new subtask's requests are overdue against that.
`test_a_service_that_hangs_from_the_first_request_after_a_restart_is_late` failed without it. No live restart was run.

**Left.** A TaskManager that has never had an answer for the vertex still tells nothing until requests time out or the queue fills. If it told their age, the judge would learn that as the usual of a service that always takes 30 s,
and then page for its answers. `test_a_service_that_hangs_from_a_task_managers_first_request_is_late` is expected to fail.
