# 1002: a hung service under Flink's asynchronous I/O got all-clears

**Found by** a tester of the clients (a model), with `flink_hung_service_all_clear`. A job with no watermarks and room in its queue gave no result for 50 s, and 39 of 39 reports were all-clears.

**Cause.** The fix of [811](811-flink-late-replies.md) timed a request only when it was answered.

**Fix.** The agent keeps the unanswered requests. One is overdue after 0.9 s and twice the longest recent answer. With no answers at all, or in an ordered queue, the oldest one's age is the time of a reply.
Otherwise the overdue ones count by Little's law, so half of the requests hanging shows at once, and one lost among thousands does not.

I rejected two simpler measures by arithmetic, without running them. The oldest request's age, and the mean over answered and unanswered ones, both page for a single lost request that delays nothing else.

**The same mistake elsewhere.** At a subtask's start the quick answers come first, and were learnt as the usual of a service that has quick hits and slow misses. The agent now tells nothing until its first requests have all been answered.

**Tests.** `test_unanswered_requests_count_for_what_they_delay` and `test_the_quick_first_answers_are_not_told_alone`. The script now gives no all-clear in 39 reports.

**Cost.** Each request enters and leaves a concurrent set, which was not measured.

**Left.** A service that hangs from a subtask's first requests on is not seen until they time out or the queue fills.
