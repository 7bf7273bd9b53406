# After all peers had died, the backlog waited a whole grace

**Found by** the last check. `quarter_dead_for_a_minute` took 15.3 s to clear its backlog, its lock-step twin 17.4 s and `peak_dead_for_a_minute` 103 s, against limits of 15, 15 and 60. At `ee533c9` they had taken 4.8, 6.8 and 21.9 s.
CI plays none of them, so nothing had shown it. **A fix of this round caused it.**

**How it showed.** The two windows that the deaths had cost were published after 1 s. The sources had delivered their whole backlog after 3 s. The next report came after 10 s, and the rest at 14 a second.
At peak load it came after 30 s, and six more reports were partial, probably because the stores filled meanwhile.

**Cause.** Sources tell the holders of segments that came too late. If no sealed window since then has that life, it is taken for a stranger, and the next window waits the whole grace for it.
A worker that is on record as silent is exempt. But a window that nobody could deliver to does not put its workers on that record, so after a restart of all peers every running process looked like a stranger.
And the grace stands still while a backlog is delivered.

**Wrong guess.** We first blamed the cores, as the scenarios had ten and not fourteen. The paused variants had slowed much less, which told against that. A small job on real processes did not show it, in one run.

**Fix.** After an empty window, such news causes no wait unless the worker had ended. The window waits for its running workers anyway, and a stranger that is absent is still listed.

**Test.** `Lives.WhatARestartOfAllPeersLostDelaysNoLaterReport`, seen failing. [The last check](the-last-check.md) has the scenarios' times afterwards. No tester has tried the fix.

**Cost.** A second process that is first heard of just then is not waited for, as beside any silent worker.

**The fix was undone, and the bug is open.** With it, 57 of 100,000 seeds from 60000000 failed, most because a running worker lacked a slice and was not listed. Of eight such seeds, 8 pass at 247d75c.
A false `complete` is worse than a delay, so the fix and its test were removed. The other failures were not diagnosed.
