# 2150: a complete early answer lacked a late process

**Found by** the simulation (`simulate --elastic 64`), once a change in the drafts' timing had made it look at another moment.

**How it showed.** A process was always 4 s late. Its coordinator closed the job, which released it, and another process began. An early answer was `complete` without its events.

**Cause.** A draft takes a released process that is silent off the roster, as a seal does. `list_left_unheard` puts it back if it may only be late, but looked for the release only in the last sealed window's table. Here the release was in a window that was not sealed yet.

**Fix.** It also reads the releases that were stated since.

**Test.** `sim_elastic_from_61` failed without it. A change of timing gives that seed another story, and the case has no scripted test.
