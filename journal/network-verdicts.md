# Network verdicts: how far a slow network reaches

This is about the judge of engine 3, which [a new one](judge.md) has replaced.

## The problem

A slow link is easy to see. It is harder to say whether the fault is that link, one worker's network, the way between two
hosts or a host's network, and each sends an engineer somewhere else. In the first held-out table, 33 of 64 wrong windows
had the right place and the wrong extent. Each earlier fix had been a rule for one case, and one of them made another case worse.

So we drew 16 rounds of network faults at once, 31,346 owed windows, and sorted the misses by root before changing anything.
Simulating them takes minutes. A throwaway tool stored each window's observation and ran only the judges again: three
rounds took 1.7 s in place of 52, with the same verdicts. That made it cheap to try every change on all the cases.

## The design

Only a message that wakes its receiver shows a link's delay. A queued one gives an upper bound, and the old choice took such
bounds either as measurements or as nothing. Now the slow link that is most on the path proposes twelve theories, and each
link that a theory covers testifies.

| the link | score |
|---|---|
| was measured, now or lately, within a factor of 8 of the fault's delay | +4 |
| has a bound close to that delay, in a stream of messages or at a receiver with time to spare | +2 |
| has a longer bound, is only sometimes slow, or may have had its delay moved by the clocks | 0 |
| is quick, but stays within a host while the fault crosses hosts | -1 |
| has a bound under two thirds of the fault's least delay | -2 |
| is quick | -8 |

The best score wins. Of equals, the one that stands accused stays, and otherwise the smallest is taken. The winner's links
are then out of the table, so they lend nothing to a second theory. If a wider theory fits as well and differs in links that
say nothing, the evidence counts as fair at most, which costs one window. The weights were set once, by reasoning, and never tuned.

This replaced the rule that a part of an accused network is no finding, the margin of 25% that a wider theory had to win
by, and the test for hidden links.

## The steps

These are the 16 rounds that we tuned on. Wrong windows include those of the other judges, which were changing too.

| engine | right | silent | wrong |
|---|---|---|---|
| before | 97.4% | 696 | 216 |
| testimony, first form | 97.2% | 799 | 161 |
| close bounds count only in streams; no extra window in long steps; a memory alone keeps no accusation over a backlog | 97.7% | 670 | 109 |
| short steady delays; links that a path used lately; clocks | 98.4% | 440 | 101 |
| workers that never wait; the usual delay in long steps; the other judges' fixes | 99.5% | 152 | 10 |

The five newest shapes were first run on the third of these engines. Their network faults were right in 98.9% of 6,748 windows,
with 30 wrong. Four of those were this judge's, all in one case with a clock step.

## Each miss and its root

| miss | root | now |
|---|---|---|
| The way between two hosts became one host's network. | One stray 1 ms link proposed the host, which got the path time of 16 links that were already explained. | Explained links count once. |
| A host's only sender was named for the host. | Its quick link within the host counted for nothing. | It scores -1, which breaks the tie. |
| A host with 8 slow links was named for the 7 that led to one other host. | The wider theory had to explain 25% more. | One more is enough if none is quick. |
| A receiver's backlog passed for its network. | Bounds of 68 ms counted for a fault of 172 ms. | They count against it. |
| A link was named before the worker's other link had carried anything. | Its messages took 0.9 s. | One such link alone needs three windows. |
| An accusation outlived its fault by up to two windows more than allowed. | Remembered delays stood while a backlog drained, or while the links were idle. | They lapse at a receiver that is flat out, or once one of the links is quick. |
| A delay of 1 ms that cost a paced job 25% was missed. | It was discounted as a busy machine's. | Not if even the quickest of eight messages is slow: scheduling does not do that. It is weighed against the time that the job is active. |
| A link that outputs depend on was found only in every other window. | Few paths cross any one link of a wide job. | It counts as needed for four measurements after one did. |
| Half of the links between hosts were slow, so none stood out. | They were compared only with each other. | The usual delay between hosts is remembered. Hosts that were always far apart stay unaccused. |
| A receiver that stopped twice a second was a slow link, for 39 windows. | Each stop held up one burst of messages. | In a burst the first message takes longest, which a slow link never does. |

On real machines, a job whose messages were 26 to 79 ms long in one direction drew 9 false windows. A delay within 5% of the
correction between two clocks was already distrusted. We think that it left that band when cluster time moved by 20 ms. Now the band
grows by the offsets' movement, and to 50% when replies seem to arrive before they left. A scripted test shows the fault and
the fix; that run has not been repeated.

## Workers that never wait

With background work in every gap, no message wakes anybody, and network faults were right in 66% of windows. The least
delay of a link is no proof, since a receiver that takes messages in a fixed order leaves early ones lying.

The message that ends a loop of background runs was taken as soon as it came. Each slice now notes, for each worker, whose
message ended its longest loop. That costs one branch for each receive, and such a link counts as measured to within two
background runs. Those windows are now right in 94 to 99% of four fresh draws. We preferred this to a flag on every receive, which
would have run through all of matching.

## Messages that lie unread

A merge tree and training by gossip drew 270 wrong windows and 26 false ones in their first run (rounds 3000 to 3005). The shapes were fair: each records
a wait exactly while the message that it wants has not come. Four places took a bound for a measurement.

| miss | root | now |
|---|---|---|
| A child's slow link was its parent's network. | Credits make every child's messages lie for as long as the slow one takes: at least 143 to 149 ms, against a steady 150.1. That was "a stream close to the fault". | Against a steady waking delay, a link that beats it by 1% and 1 ms is cleared. |
| The slowest worker of a healthy job had a slow link. | It had some time to spare, so its least delay counted. But it reads each message a step later, whenever that came. | Such a bound accuses only if a path crossed the link. |
| A mended link stayed accused. | A part of each step that touches no message passed for background work. | Background work must repeat. |
| A frozen worker was a dead link. | Another sender's message, a little older than the silence, was waiting for its turn. | It must be older by two of its intervals, unless the worker was heard after its events stopped. |
| One link was named for two, on the tuning set too. | A queue hid the second. | That takes four windows, and 8% of harm. |
| A receiver's stops were its one link. | Nothing tells the two apart. | The receiver's network is named, which is the right machine either way. |

Those two shapes then had 13 wrong windows and 12 false, all but 3 with wrong clocks. On 32 other shapes (rounds 3000 to 3003) wrong windows went from 10 to 3, and silent ones
from 111 to 120. We tried each rule alone by replaying stored observations, and dropped these:

- **No queued stream ever supports a theory.** It did as well on the merge tree, but doubled the wrong windows of the tuning set, where a backlog hides a host's other links.
- **The 1% margin for every steady delay.** A bound has no longest waking delay, so it always looks steady. Two slow networks went unnamed for 25 more windows.
- **A few late messages never accuse.** The suite has no link that loses packets, so that looked free. It would have missed every such link with one or two losses a second.

## Links that lie idle

An actor talks to its server twelve times for each message to the learner. With a slow network, the second link carried nothing for four seconds.

| miss | root | now |
|---|---|---|
| One link was named for a worker's network. | An idle link is in no table, so nothing hinted at a wider fault. | A report remembers who usually has several links. While the others are idle, it takes four windows. |
| A fault that moved to another actor was the server's. | The first link had mended in its last busy window, and was remembered by its slowest message. | Quick messages on a link that had held every one mean that it has mended. |
| A worker's network was its host's. | Delays that a clock's step had made were remembered. | A delay that spans a step is not. |
| A round trip named one link of two. | The clock's error made the other look nearly quick. | Nothing is accused while another link at either end is slow by an unknown amount. |

The default run went from 35 wrong windows to none, with the same 33 silent ones. Fresh seeds gained less: on rounds 3000 to 3005 of the actors, gossip and
the merge tree, false windows went from 6 to 2, and the 39 wrong ones stayed.

## Wrong turns

- **A bound close to the fault's delay is hardly chance.** It is structure: a receiver that waits out one slow message
  leaves its others unread for just as long. That made 24 wrong windows in rendezvous. It cannot hold for a whole stream.
- **An extra window whenever the extent is in doubt.** In long steps the extra window is a whole step, and those jobs had 89 more
  silent windows.
- **A remembered link is confirmed by any long queue.** Receivers under back-pressure then drew slow networks, in 10 cases.
  The receiver must have time to spare, and mostly quick links.
- **Workers that never wait are those with a known background operator.** Short gaps never show it looping, and paced jobs
  went silent. The older test stayed beside it.
- **A bound of 0.4 s or more proves nothing,** since the search for a send may stop there. It does so only in large jobs, and
  small ones kept accusations too long.
- **Weighing short delays by latency in every job.** In a saturated ring, 4 ms left over from aligning drifting clocks was
  accused. The rule now needs a job that is idle a tenth of the time.

## Where it stands

These are network faults only, on seeds that had never been run.

| `build/accuracy ... '/(link-\|worker-net\|host-net\|between-)'` | owed | right | wrong |
|---|---|---|---|
| `--held-out --first-round 800 --rounds 10` | 18,462 | 99.4% | 11 |
| `--new-shapes --first-round 800 --rounds 8` | 3,452 | all but one | 1 |

None of the 12 has a wrong extent. Five are `stalled` before the first very late message arrived, four blame a worker, and
three name another worker's network under drifting clocks. The first held-out seeds went from 98.1% and 38 wrong to 99.1% and none.

- With drifting clocks and steps of seconds, alignment can take a worker's 4 s delay for a step of its clock, and then nobody
  is named. That seems to be most of what `worker-net-out` still misses.
- If the receiver on one of a worker's two links sends no events, only the other link is named.
- In long steps, a mended link stays accused until it carries a message again.
- A throttled link whose few messages never wake their receiver is missed, and so are some mild links in jobs of 100 workers,
  which no path crosses.
