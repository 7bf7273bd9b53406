# 19: the MPI library recorded guesses as facts

It was a documented limit, found by reading.

| guess | now |
|---|---|
| Tags that are equal modulo 1,021 share a count, so two messages taken out of order swapped numbers. | The channel has the whole tag, so they match no send, and the path there is `unknown`. If a tag repeats among the swapped ones, one can still match its neighbour. Exact counts for each tag would grow for ever in programs that use a new tag for each step. |
| A wildcard whose match could not be asked for might swap numbers with a later receive. | Neither is recorded, and the wait is on the sender. |
| A receive that ended unseen, as when an error handler throws, left its stream off by one. | That stream's receives are no longer recorded. |
| A large `Sendrecv_replace` was taken to have waited for its receive. | It is a wait on nobody in particular, unless both peers are the same or the message was there. |

**Test.** `test_a_receive_whose_number_is_in_doubt_matches_no_send`. **Cost.** A program with a new tag for each step has a channel for each.

## A polling loop that gives up

It makes no call, so the rank seemed to wait until its next one. Between polls the rank now lends its worker to the shipper, which records the run once the thread has used 20 ms of CPU (`lapse.hpp`).
A thread of the adapter's own would have needed a lock in every call, which a signal's handler could meet. `test_a_polling_loop_that_gives_up_stops_waiting` had been an expected failure.
A loop that gives up and then sleeps cannot be told from one that sleeps between polls. **Cost:** a load in each call, and an atomic exchange in each poll of a waiting loop.

## Two leads that were real

| how it showed | cause | fix | test |
|---|---|---|---|
| A plugin whose constructor waits for a thread that calls MPI hung for ever. | `dladdr` and `dlsym` wait for the loader's lock, which the constructor holds. | Sites are named from `dl_iterate_phdr` and the file. Targets are chosen as MPI starts, and hold while no other file defines the function. | `test_a_plugins_constructor_may_wait_for_a_thread_that_calls_mpi` |
| Threads that used sessions beside a world of one thread crashed the rank. | The adapter took no lock, going by the level of `MPI_Init`. | It follows Open MPI's own flag, which a session sets. | `test_threads_may_use_sessions_beside_a_world_of_one_thread` |

Wrapping `MPI_Session_init` would have made it seem to exist in Open MPI 4. In a process with two MPIs, a site's first call still asks the loader.

## Rooted collectives

A wait led to the member that entered last, even if that was after the waiter had left, as a broadcast allows. The walk took such an entry for a skewed clock.
It now does so only within the two clocks' stated uncertainty and a millisecond. Beyond that the wait is `unknown`, and the path goes on with the waiter's own work.

The expected failure asked for the root. That would be another guess: Open MPI's tree may have a late member between the root and the waiter, and no event says so.
**Test.** `Walk.ARootedCollectiveLeadsToNoMemberThatWasNotNeeded`. My first version subtracted unsigned offsets, and made most waits `unknown`. Only the comparison with the plain walk caught it.

**Left.** A member that was not needed, but entered between the needed one and the waiter's leaving, still gets the path. It was later than the needed one.

## Calls from Fortran

Open MPI's bindings go straight to PMPI, so a stream that both languages used was misnumbered, and so were collectives that only some members called from Fortran.
Each binding first calls `PMPI_Comm_f2c`. The library now defines that one function, and its caller's name says what is about to happen on which communicator.
A collective is counted. After a send or a receive, whose tag cannot be seen, the rank records no more messages on that communicator, only waits on its peers.

At first `MPI_Cart_sub` was counted too. A tester found that its binding also translates its output, where 0 is `MPI_COMM_WORLD`. No other counted binding of Open MPI 4.1 or 5.0 makes two calls.

Two simpler ideas were dropped. Doubting every program that has the bindings loaded would hit those that only link a Fortran solver. Doubting at every translation would hit those whose Fortran only asks for its rank.

**Test.** `test_a_tag_that_fortran_shares_matches_no_wrong_send`, with `mpi` and `mpi_f08` on Open MPI 4 and 5. It had been an expected failure.
**Cost.** Links on such a communicator are no longer timed, even if the languages keep their tags apart. A rank that never uses it from Fortran sees `unknown` behind the others' messages.

## A polling loop that sleeps, on a crowded core

`test_polling_is_waiting_unless_there_is_work_between_polls` failed once on a busy machine: 220 of a sleeping loop's 300 ms counted as work. A loop was asleep only if each wake took under 50 µs of CPU.
It now also is if it slept and used under a tenth of the time. That cause is inferred from the trace, since ten more runs did not repeat the failure.
That hid real work, and [was bounded](guesses-about-failing-and-waiting.md).
