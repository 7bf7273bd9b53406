# 1060 to 1066: what the late fixes broke, or left

A run of the unit tests found 1060. Two testers (models) found the others, on real programs.

## Fixed

**1060: a healthy worker was listed as `refused` for ever.** `simulate --placed 35` waited in vain for a complete report. The seed passed on each author's own branch, and failed only once they were merged.
A new coordinator repeated a released vouch. While that was in doubt, a second process opened a number in the block, took the vouch, and died. The first process ran on, but since 1016's fix it could never stand in, as it had been there before the vouch.
It now stands in once its own doubt would have ended. The dead process is still listed for its own sake until it expires. The seed is the only test, and other draws can change its story.
My first guess was that the doubt itself never ended.

**1061: one lost request made a slow Flink stream page.** The fix of 1002 counted an overdue request again in every second until its timeout. At five requests a second, that made the mean ten times longer.

**1062: a lost first request hid every later answer.** Nothing was told until all of the first requests had been answered.

For both, a request that is over 12 s old now counts as lost, unless it holds ordered results back or nothing is being answered. One lost request can so still draw a finding for 12 s, which is too short to page.
By reading, a subtask that asks less than once a second still counts a lost request in its idle seconds.
`test_one_lost_request_among_few_is_soon_forgotten` and `test_a_lost_first_request_does_not_hide_the_later_answers` failed before the fix.

**1063: measuring a Dask argument of 120 nested records took 60 ms.** The fix of 1005 looked at up to 127 parts at the top, and at up to 19 of each part on every level below. One budget of 1,000 parts is now divided among the levels.
`test_measuring_nested_records_looks_at_few_of_their_parts` counted 24,121 looks before the fix, and demands under 1,500.

Three tests of the ledger had failed since [a restore is marked](822-823-after-a-restore.md), as they compare all of its keys. They now demand the key `restored` too. A second reader (a model) found them as strict.

[1066](1066-a-disk-that-failed-unused.md) was fixed later.

## Open

No fix of these has been tried.

| bug | how it shows | cause |
|---|---|---|
| 1064 | A job wakes its `sigwait` thread with its own SIGTERM, crashes within 0.5 s, and reads as stopped. | `note_raise` takes the default action for fatal. That the signal is blocked proves nothing, as it is blocked in a handler too. |
| 1065 | A PySpark query with a lambda got six names in six runs. No wrong verdict was shown. | `Plans.CODE` hashes the digits of the lambda's variable. |
