# 19: the MPI library recorded guesses as facts

It was a documented limit, found by reading.

| guess | now |
|---|---|
| Tags that are equal modulo 1,021 share a count, so two messages taken out of order swapped numbers. | The channel has the whole tag, so they match no send, and the path there is `unknown`. If a tag repeats among the swapped ones, one can still match its neighbour. Exact counts for each tag would grow for ever in programs that use a new tag for each step. |
| A wildcard whose match could not be asked for might swap numbers with a later receive. | Neither is recorded, and the wait is on the sender. |
| A receive that ended unseen, as when an error handler throws, left its stream off by one. | That stream's receives are no longer recorded. |
| A large `Sendrecv_replace` was taken to have waited for its receive. | It is a wait on nobody in particular, unless both peers are the same or the message was there. |

**Test.** `test_a_receive_whose_number_is_in_doubt_matches_no_send`. **Cost.** A program with a new tag for each step has a channel for each.

## Open

- A polling loop that gives up seems to wait until the rank's next call. Nothing runs in the library meanwhile, and not recording the wait would hide every hang in
  such a loop. `test_a_polling_loop_that_gives_up_stops_waiting` shows it.
- A long wait in a rooted collective leads to the member that entered last. Who was needed depends on Open MPI's tree.
- Calls from Fortran are not seen, so a tag that both languages use is misnumbered.
