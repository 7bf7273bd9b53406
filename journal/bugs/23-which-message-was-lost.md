# 23, 37: which message was lost

**Found by** the random jobs and the hand-written suite, after the first fix of 23.

| how it showed | cause | fix | test |
|---|---|---|---|
| A dead link was blamed on a link between its victims, for the whole stall. | Unread messages were ranked by one sign after another, so a wrong guess at a receiver's next turn beat all other signs together. | Each sign adds to a message's odds. | `accuracy_dead_link*`, `accuracy_cut_off_*` |
| The member behind a dead link was called absent. | A receiver that lacks all of a channel's messages did not count as held up. | It does. | `accuracy_dead_links_and_their_victims` |
| Two deadlocked workers with an unread message were called a dead link. | Any `wait on` was taken to be for the next message in turn. | Only in a worker whose `wait on` a message has ended before. | `accuracy_deadlock_with_unread_message` |
| A slow worker's victims left messages unread, and one was called lost. | Any old message counted once the job had halted. | While another worker newly has no time to spare, the message must be awaited or pile up. | seeds 4001230 and 4000956; no test of its own |
| A host was cut off both ways, and the verdict was `none`. | Only messages that leave one host were a pattern. | So are those that enter it. | seed 4003004; no test of its own |
| A dead link among workers that never wait was `unexplained`. | Only a wait, or time to spare, began an audit. | So does polling, in a worker that was sent more than it took. | `Roots.ADeadLinkStopsWorkersThatNeverWait` |

## The weights

The dead links and cut-off hosts of 36,000 random seeds and 16 rounds of the suite gave 484 stalls in which some unread messages were lost and some were not. The old order chose wrongly in 22.
A softmax over 30 signs, fitted on one half and tried on the other, chose wrongly in 5. Ten signs gave 6, and the eight of them that mattered are in `keep_likeliest`, doubled and rounded.
The simulator made all of these stalls, so real engines may weigh differently. Two guesses were wrong: `cut_off`, which had ranked first, adds nothing, and a pile of messages speaks against a link.

## What stays

A poller whose link dies in a window's last 100 ms is not audited. In seed 4003428 a host that is cut off is named with the wrong direction.
The audit's answer has one more field, within engine 5.
