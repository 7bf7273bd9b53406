# 38: `status` blamed the workers for a full budget

**Found by** an earlier stress run. It repeats with `--segment-bytes 8MB` and 16 workers at 100,000 events a second: `status` and `why` both said that the report waited for all 16 workers, which were well.

**Cause.** Only the assembler said what a report waited for, and it knows whose events it lacks but not why. The peers that turned them away told nobody.
`status` also had words of its own, which were blank while a window was sealed and not yet analysed.

**Fix.** A peer's health lists the jobs that it has turned away for lack of room in the last 3 s. That comes before the workers in the one function that now words the wait for `status`, `why` and the page.
I first thought of making it a hazard, but a write queue is full for a moment in any burst, and Healthy would have flickered.

**Test.** `test_a_full_budget_is_named_and_the_workers_are_not`.

**Cost.** One more field in a ping, usually empty. Older peers omit it.
