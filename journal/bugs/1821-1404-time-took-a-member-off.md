# 1821, 1404: time alone took a member off the roster

**Found by** the tester of the roster, with `newer_launch_is_forgotten.py`. A redeployment took the job while the old launch still ran, and was then cut off. After 60 s, reports were `complete` again. 1404 was a known issue: an elastic job with no `run` forgot a cut-off process a minute after its others restarted together.

**Cause.** Any silent launch that was not analysed counted as relaunched, whichever was older. And in a job with no `run`, a process that began alone superseded every member, even one that the job had long gone on without.

**Fix.** Only a launch that began later, and that has the job or is still heard, takes members off. A launch's age is not renewed when one of its processes comes back, but it is when a process begins while no other is heard, as in a rollback. A member that others outlasted by two windows is not superseded without a coordinator's word. Nor is any member by a process that had begun before it fell silent, and was only heard later. `holdup why` says that `holdup dismiss` ends a listing.

**Tests.** `Overlap.*`, `Roster.NorIfTheJobHadGoneOnWithoutIt` and the three after it, `simulate --successors`, and `tests/model/launches.pml`.

**Cost.** A newer launch that is killed beside an older one, with no launcher and no neighbour to prove it, is listed until it is dismissed. So is a process of a job with no `run` that died two seconds or more before the rest, if its worker numbers are not used again.

**What is left.** A process of a job with no `run` that is cut off in the very second in which the others stop still leaves with them. Nothing tells that from a job that was killed and launched again.
