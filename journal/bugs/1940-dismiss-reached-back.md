# 1940: `holdup dismiss` reached back before the order

**Found by** the tester of the operator's tools, with `dismiss_reaches_back_before_the_order.py`. An operator killed a process that was cut off, and dismissed it at once. The five seconds before the kill, in which it had recorded events, were published as `complete`.

**Cause.** An order had no time, so the next seal followed it. Beside a silent process that is 6 s behind, and behind a backlog it is further.

**Fix.** An order waits in the job's table for the window in which it was given. The job stays open until then, so that an order cannot be left for a later launch. The oracle had allowed a dismissal in any window that was sealed after it, and now does so only from its own.

`simulate --placed 35` then showed an older fault. A draft takes a late process for a silent one, so an order for a number that it shared with a dead process made an early answer `complete` without it. A draft now lists such a process if it delivered the last sealed window.

**Tests.** `Elastic.ADismissalDoesNotReachBackToTheSecondsInWhichItsProcessRan` and the test after it.

**Cost.** The first complete report comes about seven seconds later.
