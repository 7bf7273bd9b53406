# 137, 138, 139, 145 and 13: what the library says of a worker's lives

**Found by** the tester of the clients. The tester of the leads found Python's `with`, and the tester of the history also showed 145. 13 was a documented limit.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 139 | A process that opened a worker for each task was refused as a second launch, and lost half of its events. | Each life had a random incarnation, and any later one passed for another process. | An incarnation's top 20 bits name the process. Owners are processes. |
| 145 | Reopened workers were `silent` in their first window. | Only a first life was introduced, so the slices before a later one had no segment. Workers that all came back also began a generation. | Every life is introduced, back to the last one's end. A job remembers in which process a worker ended. |
| 145 | With a relay, they were `conflicts`. | The old life's last sends went to the new one, which so seemed to be born too early. | A send goes to the life that was open at its time. |
| 138 | A relay's drops were in the wrong windows, and a quiet worker's in none. | Gaps were counted back from the last drop, one slice for each event. | Drops are counted by worker and window. |
| 13 | Sends for a worker that was not open were in no report. | No segment could hold them. | They get a segment of their own, which the engine never takes for a life. |
| 137 | A reopened worker that was abandoned at once stayed `ended`. | Its only slice was dropped, as in a crash. | That slice is sent, and stops with a silence. |
| 137 | An exception in `with`, or in a child of `multiprocessing` on Python 3.13, was a clean end. | `__exit__` ignored it, and finalizers now run when it is gone. | `__exit__` abandons. In such a child `os._exit` is wrapped, as nothing else knows the status. |

`holdup_lost(worker, 0)` marked a live worker `silent`, since a segment says a silence so. It now records nothing, except in a paced job, which may be playing a silence back.

**Tests.** `tests/client/lives_test.cpp`, and `test_a_childs_worker_ends_only_if_it_succeeds`.

**Cost.** Two processes of a launch with no `run` now look like one with a chance of one in a million, where it was one in four billion. A job's record has four more bytes for each
worker while any has ended. Earlier libraries still draw a new process for each life, and so keep 139.
