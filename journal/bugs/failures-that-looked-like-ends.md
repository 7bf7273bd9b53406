# A job that died was reported as having finished

**Found by** the testers of the connectors and of the library. In each case every worker ended, so nothing paged.

| how it showed | cause | fix | test |
|---|---|---|---|
| A Flink JobManager was told to stop, or lost ZooKeeper. | It cancels its tasks before it disconnects, with the same request as for a user's cancel. | The agent marks the attempt's id, which is all that the request holds, when an execution is suspended. A TaskManager that gets a marked id abandons the job's workers. | `test_a_job_manager_that_is_told_to_stop_ends_no_job` |
| `sys.exit(3)` closed a generator, or cancelled a task, that held a worker. | The binding took ends back only after a traceback. Python tells its exit handlers no status. | The doubt has moved into the library, which sees the status: `holdup_end_in_doubt`. | `test_what_unwinds_a_failing_python_process_is_no_clean_end` |
| All ranks raised under mpi4py, or a C program did `MPI_Finalize` and returned 1. | The rank ended in `MPI_Finalize`, before the status was known. | A failing exit within 5 s opens the job again, and the rank goes missing. | `test_a_job_that_finalizes_has_ended_only_if_it_succeeds` |
| `finally: job.close()`, or a job whose own `with` block was cancelled, in a process that then failed. Found by looking for the same mistake. | The close ended the workers, and nothing was left to take that back. | Python doubts every end that is made while an exception is in flight. Doubts outlast the close, as for MPI, until a job of that name is opened again. | the same, and `DecidesWhetherAnEndInDoubtStandsEvenAfterAClose` |
| `finally: job.close()` after Ctrl-C, or in a failing child of `multiprocessing`. | Only the library's exit handler took back a closed job's ends. After an interrupt Python ends by the signal, and such a child by `_exit`. | The binding sees both failures coming, and calls `holdup_withdraw_closed_ends`. | the same, and `test_a_childs_worker_ends_only_if_it_succeeds` |

The first three and the last had been expected failures.

Holding the end back until the status is known was the other way. It would have made every program that leaves by `_exit` or `exec` look dead. So the end is sent, and taken back by a new life that is abandoned at once.

**Cost.** A failing exit may wait up to 2 s for the cluster. Stopping a Flink cluster with its jobs running now pages, as does an MPI program that finalizes and exits with 1 to reject its arguments.
The window of the end may be reported before the end is taken back. The Python binding needs this release's library, and both Flink processes need this release's agent.

**Open.** A tester showed the price: if another process takes the worker over within those 5 s, and the first then fails, the worker is `silent` though its successor finished, or is in conflict for one report
(`test_an_end_that_is_taken_back_spares_a_successor`). The failing process knows of no successor, and no reply to a source tells of one.

Dating the new life back to the end was built and run on three peers, twice for each case:

| successor | the first process fails after | as it is | dated back |
|---|---|---|---|
| has finished | 0.6 s | `silent` for good | right, or one report `silent` |
| has finished | 2 or 4 s | `silent` for good | right |
| is running | 0.6, 2 or 4 s | one conflict | right, but for one incomplete report in six runs |
| none | 0.05 or 0.6 s | right | right |
| none | 2 or 4 s | right | **complete, though it failed** |

It spares the successor mostly because the end's window is sealed by then, so that nothing is taken back at all. That is a shorter doubt by another name, and it was undone.

The peers know who ran a worker last, but nothing marks such a life: a successor that dies before its first event sends the same segment. A mark would have to be honoured in the attendance, in the analysis, and
by the registrar, since the generation had closed in half of the failures after 2 s and all of those after 4 s, unless a successor was running. That is a change of protocol, and was not tried.
The fix stays, since a dead job that reads as finished is worse than a page for a process that did fail.

**Left.** A failure more than 5 s after the end, or by a signal after it, does not take it back: by then another launch may have the name. Nor does a program's own `os._exit`, outside a child of `multiprocessing`. Losing ZooKeeper goes through the same call in Flink as a stop, but was not run.
