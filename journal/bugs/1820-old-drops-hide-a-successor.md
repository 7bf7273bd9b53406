# 1820: an old burst of drops hid a successor's messages

**Found by** the tester of the roster, with `old_drops_hide_a_successor.py`. A worker overflowed its ring once, and was later restarted cleanly with no way to the cluster. All 76 reports were `complete` while 50 of the successor's messages arrived each second.

**Cause.** A worker with no events is listed once more messages have come from it than it sent. Every lost event was added to its sends, and the count fell only as surplus messages arrived. A receiver's drops, and messages that were lost, left such a credit for good too.

**Fix.** The count has only recorded sends, does not rise across a gap, and forgets what the measured delays leave no room for. [The options](../who-leaves-the-roster.md#the-count-of-messages) are in the journal.

**Tests.** `OldCount.*` and `Unrecorded.MessagesThatNobodyHasTakenForAMinute*`. The simulation's oracle now checks messages, and `--successors` restarts processes unheard.

**Cost.** Two numbers for each worker in a report's state. A worker can be listed needlessly after its end, if its messages were still queued and some of their sends had been dropped, or if their receiver had taken none for three seconds while other receivers were prompt.

**What is left.** Messages that were lost in a life's last six seconds look like late ones, and excuse as many of a successor's, if those begin within a minute. So do lost messages beside a backlog of over a second that never clears.
