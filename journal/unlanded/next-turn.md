The work that this entry describes is not in the product.

# What a waiting worker waits for

## The problem

A `wait` does not say which message it is for. So when a job stopped, the judge guessed from ages and from which sender had been quiet longest.
On 155 random dead links it was right in 85% of owed windows, and on 68 in the wider grammar in 71%. A stall's wrong answer lasts as long as the stall.

- A rank that lacked a message never reached the next collective, and was blamed for staying away. In pipelines that was nearly every dead link.
- Where requests or streams went on around a dead link or a host that was cut off, the verdict was `none`, or `skew` on whoever took the work.
- Real LAMMPS, with 3 to 6% of its packets lost, was called deadlocked whenever a retransmission took over 0.8 s.

## Options

| option | outcome |
|---|---|
| Prefer any lost message to an absent member | Tried earlier, and it lost 0.35 points: a member that does stay away has a prefetched message waiting too. |
| Count a member's receives between entries to a collective | Not built. It answers only the first case. |
| Have jobs name the sender in each wait | Jobs that exist do not. |
| Foretell the worker's next act from its own earlier steps | Built. |

The audit already reads each suspect receiver's events. It now also returns their last sends, receives and entries, 32,768 a slice at most. The
shortest ending of that sequence that always had the same sequel gives the next act, as in PPM* compression. If that is a receive, the matching
unread message is *awaited* and those on other channels are *unwanted*. If it is an entry, the worker did stay away.

## What went wrong on the way

- Heartbeats are sent at any point of a step, and made the sequel look random. Sends are now left out, unless the wait names a peer.
- In gossip the partner is new each step. Partners are then ignored, first in the context and then in the sequel too.
- A receiver that takes messages in any order has sequels that agree by chance. Precedents now need eight matching turns between them.
- As the context grew, precedents near the start of the record fell out, and the one left "agreed". They now stay.
- "It waits, though all its senders have sent" found hosts that were cut off, but also every worker that waited for credit behind a dead link.
  It yields to an older message that its receiver passed over.
- A lost message was forgotten as soon as its receiver took one more than it was sent in a window, which happens by chance. That now
  counts only if the receiver is too busy for its links to be seen.

## Results

Right in owed windows, of random jobs that were first run after the work:

| fault | jobs | before | after |
|---|---|---|---|
| a dead link | 120 | 90.8% | 95.7% |
| a host that is cut off | 122 | 96.0% | 100% |
| an absent member | 153 | 100% | 100% |

Windows with `none` at twofold harm fell from 51 to 1. Those with the wrong machine rose from 2 to 42, in two stalls, which then led to two more
changes: an older message that is itself awaited goes first, and a member did not stay away if another had stopped for a lost message before it.

## Still missed

- A receiver that is flat out and goes on serving others. It looks just like one that holds an input back for a checkpoint.
- Sources that are cut off together, where hosts have no names. The same.
- A cut between stages in which every receiver is itself blocked on its output.
