# 46, 147, 148, 150: the MPI library made other calls than the program's

**Found by** the tester of outside assumptions (147, 148, 150) and the tester of the connectors (148). 46 was a documented limit.

| bug | how it showed | cause |
|---|---|---|
| 150 | Over UCX, ranks that send 64 KiB before they receive hung. | `MPI_Send` was made as `Isend` and `Wait`, and UCX's eager limit is 256 KiB for the one and about 8 KiB for the other. |
| 148 | A truncated persistent receive passed for a success. | `Waitany` was made as `Testany`, and `Waitall` only once all requests were complete, with statuses that the program had not asked for. Open MPI 4 overlooks the error in both. |
| 46 | A failing `Waitall` returned 5 s late. | The library waited for the requests first, and its looks cannot see a failure. |
| 147 | After an error handler threw, a later receive overwrote 8 bytes of the program's stack. | The communicator's list of receives pointed into the frame of the failed call. |

All four come from one choice: to learn whether a call waits by taking it apart.

## The fix

The library makes the program's own call. It registers a function with Open MPI's progress loop, which turns only while a call cannot
finish, and records the wait from there (`watch.cpp`). So a hung call is still seen to wait. That state is on the heap, as are the receives
in a communicator's list, so a handler may also leave by `longjmp`. `MPI_Sendrecv` is still three steps, but now the three that Open MPI takes.

**Wrong guess:** that `MPI_Request_get_status` could tell from inside the loop which request of a `Waitall` came last. In 4.1.4 and 5.0 it tests
a word for being other than 0, and a wait stores its own address there. The library now reads that word itself. It checks the layout at
the start, and records nothing if it differs, as in a debugging build of Open MPI.

**Wrong guess:** that lending statuses to `Waitall` matters only for persistent requests. The new test showed that Open MPI 5 overlooks
*any* failure from before the call unless it is given statuses, so there the library had raised errors that the program never saw. It now lends
none if a request has failed already.

The same mistake elsewhere: a look for a large message makes progress, which can move a failure to before the `Waitall`. There are no such looks while a
persistent receive exists. Otherwise the failure is reported, which is what the standard asks. A refused collective no longer uses up a number,
and a persistent receive whose completion was not seen is counted when it is started again.

## Tests

`tests/e2e/test_mpi_harmless.py` runs 80 ways to fail, with a handler that returns, throws or jumps, and fatal errors, eager sends and every call's
results. Each runs with and without the library, on Open MPI 4 and 5, with and without UCX.

## Cost

One allocation for each receive, and a call in each turn of the progress loop. The overhead was not measured again. While a rank has persistent
receives, its large messages do not measure their links. Debugging builds of Open MPI are no longer recorded.
