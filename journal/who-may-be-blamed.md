# Who may be blamed

**Problem.** In 1860, 1861, 1862 and 1870 the judge confirmed a machine, and often advised restarting it, though the same report showed something else in the way. Each rule was right about its own suspect. None asked what else could explain the harm.

## Silences

The stall's search had three ranks of silent workers and a special return, confirmation had a rule for the network, and early answers had one for skew. `silences.cpp` now holds the first, and answers two questions: did the job go on after this silence began, and may a new silence explain a new loss?

| option for "the job went on" | outcome |
|---|---|
| Count a completed collective as a message from each member | Not built. A summary has entries and not completions, and a rank enters many small groups before the one that needs the frozen member. It would not help a cut-off sink either. |
| A flag for each worker, set while the job is well | Not built. It adds state that a focus must carry, and the times are already there. |
| **Compare the silence's age with that of the halt, or of the root in sight** | Chosen. It needs no state, and covers collectives, messages and sinks. |

A dead receiver's senders go on until their buffers fill, so its halt can come long after its silence. A worker that waits name is therefore old only if it was also heard long into its silence. A worker that was already the root stays it.

**Wrong guess.** I first took a message from a silent worker as proof that it ran. On 400 machines such messages kept arriving for four seconds, from a slow receiver's queue. So messages prove nothing once the job has halted with the silence.

## Showing 1861

| try | outcome |
|---|---|
| Replay the 400 machines' rows, as `crowd_rows.hpp` does | After the port it named the hot key from its third window, and no noisy machine at all, even before the fault. Rows lack the steal that doubled those machines' weight, so this shows nothing. |
| 64 virtual workers on real peers, of which four keep slowing down | The noisy workers really had the path, so naming them was right. |
| Nine scripted scorers, one with steal | It showed the bug, also after the port. |

**The first rule did nothing.** It compared the findings' `excess`, which I took for time on the path. For a worker that is out of time it is its busy time. The noisy scorer had an excess of 42% and a share of 0.0%. The rule now reads the path itself.

## What each change gained

The shared traces are 129. The random jobs are `accuracy --random 400 --first-seed 1210000000 --mixed --tell 50`.

| | traces that fail | named in 10 s | windows with the wrong machine; confirmed |
|---|---|---|---|
| 0.6.0 | 16 | not run | not run |
| with [the ported measures](measures-of-real-programs.md) | 14 | 243 of 246 | 12; 0 |
| and these rules | 13 | 243 of 246 | 12; 0 |

The random jobs have no cut-off host beside a later hang, and no process whose helpers crowd it, so they show only that nothing else moved.

## The port

The fixes of [1431 to 1453](measures-after-first-contact.md), [1500 to 1506](first-contact-flink-3.md#afterwards) and [1505 to 1691](measures-of-real-programs.md) come from [the unlanded work](unlanded/teams-and-history.md), with their tests and recordings. Their entries keep the figures of that tree. A script undid its renaming and its new types, and the remaining hunks were chosen by hand.
Five of its recordings had fields at the end of each window's specification that 0.7.0 uses for other things, so those were cut off.
That work also deleted seven rules which its jobs did not need. They are kept here, since each was written for a tester's case and their removal fixes nothing. All its tests pass with them in place.
Of [its fixes to the adapters](adapters-against-their-engines.md), PyTorch's are ported. Spark's (1662, 1666, 1667) are not yet.
