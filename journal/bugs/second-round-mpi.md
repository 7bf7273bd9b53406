# Four more ways in which the MPI library changed or missed a program

**Found by** the tester of the library and MPI, who was given the fixes of 147 to 150 to break.

| how it showed | cause | fix | test |
|---|---|---|---|
| On Open MPI 5, a truncation that aborts the program was swallowed, and the reverse. | The look before a large `Irecv` made progress, so another receive failed before `Waitall` and not in it. | `Irecv` makes no look. At the second turn of the program's own progress, the library reads whether the receive is still unmatched. A blocking receive still looks, as it would have made that progress itself. | `test_a_large_receive_changes_no_error_beside_it` |
| `dlerror()` gave NULL after an MPI call, and the program crashed. | The first call from each site searched with `dlsym`. | With a linked MPI, all choices are made in `MPI_Init`. With one that a plugin loaded, the error is raised again, and its text gains a prefix. | `test_the_loaders_pending_error_is_kept`, `solver.c` |
| Calls from a global object's destructor were in no report, and the reports were complete. | The recorder is loaded late, so its `atexit` handler ran before that destructor. | Jobs are finished by the library's own destructor. | `test_calls_from_a_global_objects_destructor_are_recorded` |
| 40,000 receives that were waited for out of order took 4 s, against 0.03. | Each one searched all that were posted before it. | They are filed by source and tag. | `test_many_receives_take_no_quadratic_time` |

**Wrong guess:** that one turn shows whether a message was there. TCP is polled after the library's callback, so a late receiver passed for a slow link.
`test_late_irecv_is_not_woken_by_a_message_that_waited_for_it` caught that.

**Cost.** Over UCX a large `Irecv` no longer measures its link, as only `ob1` shows a match. With `ob1` it now does so on shared cores and beside persistent receives too.
