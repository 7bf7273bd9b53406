# Wrong guesses about failing and waiting

**Found by** the tester of the connectors. The first three came with other fixes. Each test was seen failing, and the tester's scripts now pass.

| how it showed | cause | fix | test |
|---|---|---|---|
| A C++ guard reopened a worker during an exception that was caught. A later, fatal one then read as a clean end. | Workers that destructors open were only counted, so the excuse outlived the exception and went to whichever worker was destroyed next. | The excuse belongs to the objects that were made during the unwinding, and lapses when the thread uses a worker outside it. At first it went with the handle and was lost by any assignment, which another tester showed to make a destructor's own task `silent`. A third showed that such an object then excused an older worker that was assigned to it; it now loses its excuse by that. | `AWorkerThatOutlivesTheDestructorThatOpenedItIsLikeAnyOther`, `AWorkerThatAnExceptionDestroysDoesNotEnd` |
| A Python job that closed in an exit handler and exited with 0 was `silent`, if pytest, a console or a C extension had once shown an exception. | `sys.last_value` was taken for an uncaught exception. | Its traceback must have reached the top of the program. Otherwise the exit status decides. | `test_what_unwinds_a_failing_python_process_is_no_clean_end` |
| An MPI rank with slow reads, and an `MPI_Iprobe` between its pieces of work, read as waiting. | A loop that slept and used under a tenth of the time was idle, however much work that was. | That allowance stops at twice the usual one: 200 µs of CPU between two polls. | `WorkBetweenPollsIsWorkHoweverLongItsReadsBlock` |
| A deadlocked mpi4py ring that polls `Test` and sleeps was `slow_network` in 22 of 24 reports. | A few wakes a second took more CPU than a sleep is allowed. Each cut the wait, and the pieces passed for slow messages. | What a streak's wakes leave of their allowance pays for a costly one, up to 2 ms. All 24 are `stalled`. | `OneCostlyWakeDoesNotEndAWaitButWorkDoes` |

Undoing the third's fix was considered. But a bare sleep and wake took 25 to 34 µs of CPU at the median and 60 µs at the 99th percentile, which leaves the usual 100 µs little room on a crowded core.

**Cost.** Each call through `holdup::Worker` reads a thread-local count. Past 64 such objects at once, the rest are `silent` unless `end` is called.
When a sleeping loop turns to work and its polls go on failing, the first 2 ms of that work count as waiting, with the reads between them.

**Left.** A C++ worker that a destructor makes and leaves behind, as on the heap, ends cleanly if an exception destroys it before its thread has used any worker again.
