# 840: Spark's plugin stayed wrong long after a dropped event

A tester of the clients (a model) left two leads. With a short listener queue, complete reports said that the job had done all its work while 16 tasks ran. And an executor whose removal was dropped would stay vouched for.
Reading showed a third form: if a job's start was dropped, its tasks were not recorded until they ended, as their stage had no name.

**Cause.** After a gap the listener forgot what was under way, and no later event told it again.

**Fix.** After a gap it reads the running stages, tasks and executors from the scheduler. A task whose stage has no name after a second is recorded without one.

**Test.** `test_the_driver_learns_what_its_listener_missed` withholds the events while an executor dies and a stage begins. Before the fix it failed at its first check: no report was complete for 70 s.

**Cost.** The plugin reads more of Spark's internals. An executor that was given back during a gap is dismissed as lost.
