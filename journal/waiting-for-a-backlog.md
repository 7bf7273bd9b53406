# Waiting for a backlog

**Problem.** A source delivers its oldest events first. After an outage of a minute, on a link that is 40% full, the outage's windows take 24 s, and the windows that closed meanwhile are then 24 s old. Their grace was 6 s (1834).

## The deadline

| option | why not |
|---|---|
| Stop the grace's clock for any late segment | [Tried before](sealing.md#grace). One worker that is always late stops it for ever. |
| Stop it until the source has caught up | Beside a dead worker nothing would be sealed for minutes, while the holders fill. |
| Follow each source's own lag | A Put names only one of its process's sources, and each holder sees a different part. |
| **A window's grace begins when the backlog's delivery reaches it** | Chosen. Windows behind that point are sealed as usual, so reports flow. |

A segment moves that point only if it is over 3 s late, and no later than the outage explains. At first that began as the outage's length, and fell by a second in every ten. It is now [twice that length](#links-that-are-over-half-full), and the wait still ends within ten times the outage. A restarted holder cannot know the outage's length, and takes the age of the job's first unsealed window, up to five minutes.

## The library's queue

With that alone, simulated links that were 40% and 55% full lost nothing. At 60% and 70% they still did, and were 21 s behind four minutes later. A peer may have 64 small Puts in flight, which then took over the 5 s that a Put has. Each time-out sent the slice again, and to the third holder, so the link never recovered. Until it has caught up, the library now keeps only 32 slices in flight, unless its Puts have shown themselves to be quick.

| tried | result |
|---|---|
| A limit only while over ten windows behind | At 70% it passed with 32 and 40, and failed with 24 and 36. We first took that for a matter of tuning. In fact the last ten seconds were sent at once, and the collapse began again. |
| A limit only once the backlog is seen to shrink | A collapse keeps it from shrinking, so the limit never began. |
| A limit only once Puts are slow | The first burst still timed out, and one job in the tests shed needlessly. |
| A limit on quick links too | It gained nothing there, and upset two tests of a backlog's cost. |
| **A limit from the start, lifted while Puts are quick** | 24 to 48 all pass at 70%. |

The limit showed that shedding had leant on the collapse. A job with a backlog could lose 12 s of ground, which takes 24 s on a link with half of what it needs, and only time-outs had made that 20. A job now also sheds once its deliveries have been getting slower for 16 s. With 12 s, a job shed whose sources had only stalled for six. That rule needs deliveries to be at their slowest, so a dip of under a second delayed it, and `Overload.IsABacklogThatGoesOnGrowing` failed. Lowering the 16 s to 14 did not help. A job may now lose 10 s of ground, where the stalled one loses 6.3 s.

It also changed the story of `Backlog.ASegmentIsNotSentAgainAndAgainToPeersThatAreFull`, which then failed in about half of our runs: a holder that had room for one Put was sent 64. After a prompt refusal it is now sent four, and one more for each that it takes. With 16 the test failed again once admission had changed. Doing so after a time-out as well made an overloaded job shed 5 s later.

A 0.6.0 library has no such limit. It gains from the deadline, but can still collapse on a link that is over half full.

## Links that are over half full

On a link that was 69% full, windows had all their segments and still listed their workers as silent (`simulate --fleet --restarts` 8800021, 8800031, 8800042 and then 4). Their watermarks queued behind later segments, and only segments began a window's grace again. A late watermark now does so too.

A search of fresh seeds then failed at none of 120 with `--restarts`, and at one of 50 with `--fleet` as well (5200013). Real processes passed at 70% and lost 29 windows at 80%. There were two causes.

**The library took its link for quick.** It lifts its limit while the median peer's Puts are quick. A small job begins on all six peers and is then given three, and the other three kept their times of 2 ms for good. So the job had 100 slices in flight, in Puts of 4 to 5 s that timed out. Only peers that took a Put in the last 10 s now count. With that alone the seed passed, as did 45 fleets with all links 60 to 70% full, and 45 clusters with links 75 to 85% full.

**A source had to gain from the start.** Four real processes shared one link, which carried 1.25 times their need throughout. TCP shared it out unevenly: after a minute they were 34, 27, 5 and 38 s behind, from an outage of 30 s. The job gained as it should, and its slowest process lost its excuse. The simulation gives each source a link of its own, so it could not show this.

| option | why not, or why |
|---|---|
| A source that is far ahead of the job's first open window yields | It would even the shares out, and also slow every quick recovery. Not built. |
| No limit on the lag, for ten times the outage | A source with half of the link that it needs would make reports six times the outage late. |
| **A lag of up to twice the outage, for ten times the outage** | Chosen. The wait still ends when it did. |

With both, an outage of 25 s cost nothing on links that were 80% and 85% full, in one run each. The tests are `Directory.PeersThatNoLongerTakePuts*` and `ThinLink.ASourceThatFirstLosesGround*`.

It costs lateness: beside a source that never gains, reports can be twice the outage late, where they were once. A link with under a tenth to spare still loses events, as its backlog outlasts the wait.

## Early answers

The present went ahead only at three times the pace of time, so not on a link that is 40% full. It now does from 2.2 times, where the backlog still gains a fifth of a second in each. On a link that is over 45% full, the present still waits its turn: sending it first would make the reports lose ground, and a heavy job shed.

## Jobs that began in an outage

Such a job's first window was planned late, which the ledger shows. It is admitted with its backlog, and charged as any new job, since backlogs already take turns for analysis.
Charging the backlog to the allowance was rejected on paper: twelve such jobs would keep each other waiting for over the six seconds after which a library gives its backlog up.
For the same reason such a job is not told that it is refused while other jobs' reports are late, nor for 20 s after, in which their CPU leaves the readings. That wait ends after five minutes.
