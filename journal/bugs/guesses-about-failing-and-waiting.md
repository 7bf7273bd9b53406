# Three guesses that earlier fixes got wrong

**Found by** the tester of the connectors. Each came with a fix of this round. Each test was seen failing, and the tester's scripts now pass.

| how it showed | cause | fix | test |
|---|---|---|---|
| A C++ guard reopened a worker during an exception that was caught. A later, fatal one then read as a clean end. | Workers that destructors open were only counted, so the excuse outlived the exception and went to whichever worker was destroyed next. | They are known by their handles. One loses its excuse when it is assigned elsewhere, or when its thread uses a worker outside any unwinding. | `AWorkerThatOutlivesTheDestructorThatOpenedItIsLikeAnyOther` |
| A Python job that closed in an exit handler and exited with 0 was `silent`, if pytest, a console or a C extension had once shown an exception. | `sys.last_value` was taken for an uncaught exception. | Its traceback must have reached the top of the program. Otherwise the exit status decides. | `test_what_unwinds_a_failing_python_process_is_no_clean_end` |
| An MPI rank with slow reads, and an `MPI_Iprobe` between its pieces of work, read as waiting. | A loop that slept and used under a tenth of the time was idle, however much work that was. | That allowance stops at twice the usual one: 200 µs of CPU between two polls. | `WorkBetweenPollsIsWorkHoweverLongItsReadsBlock` |

Undoing the last was considered. But a bare sleep and wake took 25 to 34 µs of CPU at the median and 60 µs at the 99th percentile, which leaves the usual 100 µs little room on a crowded core.

**Cost.** Each call through `holdup::Worker` reads a thread-local count. A worker that a destructor opens is `silent` if it is assigned to another variable, or is one of more than 64 at once, unless `end` is called.

**Left.** A reopened C++ worker that is kept without an assignment ends cleanly if an exception destroys it before its thread has used any worker again.
