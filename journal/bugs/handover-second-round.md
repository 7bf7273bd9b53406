# Handing over, the second time

**Found by** two seeds of `simulate --upkeep`, by its census once that was restored, and by two new testers of the core. [The first part](one-peer-keeps-less.md) tells what a handover is.

The census had excused a segment with no copy at all as soon as any one peer had aged its slice out. Held to the edge of two peers, it failed 10 of the first 600 seeds.

| how it showed | cause | fix |
|---|---|---|
| Seed 3007300: one copy under Healthy | Two peers began to hand over at once, and each counted the other, going by a ping. | The listing itself says how far a peer hands over, so one of the two must see the other. |
| Seed 3007411: newer events evicted before older | A drain going back and a handover going forward wrote to one log, which goes whole. | Copies of unlike age share no batch, and go to one of three logs. |
| Beside a peer of 5e0184b nothing was handed over | It does not say what it will evict, and so was no heir. | Its listings say what it has evicted. The first upgraded peer also hands over for it, if it is the small one. |
| A disk lost while an heir was paused or hung | The handover stopped, and eviction did not. | A silent peer counts as an heir. A second walk, the *rescue*, wants one other copy, and asks only peers that answer promptly. |
| Repair filled a peer, which evicted last copies | After a restart a full store has evicted nothing, and looked as roomy as an empty one. | Stores that are two thirds full come last. |
| A peer with a lowered budget evicted 18 windows at once | Heirs were judged by what it had evicted, not by its next log. | By the next log, or by how far its oldest eighth reaches. |
| A tester: a late job's events had one copy | One mark served all jobs, and passed windows that were published later. | Each job has its own. |
| A tester: a drained peer counted as an heir's copy | An omission. | It does not count. |
| Healthy came just as a handover had caught up | The next eviction then outran the rescue. | One that fell behind must get halfway through its oldest eighth. |

What failed on the way:

| attempt | how it showed |
|---|---|
| A rescue that asked all live peers | It stalled for 4 s when one went silent, which is all the lead that a simulated store has. |
| A rescue of only the oldest eighth | 4 seeds in 3,400 still lost the race. It now covers the older half, and begins again when a disk is lost. |
| That, with the handover's own rule for whose copy counts | 11 seeds in 2,000: looking further ahead, two rescues counted on each other. |
| Letting the handover go on beside a silent heir | One seed in 1,700: it took one copy for enough, and the heir was back before repair had missed it. |
| A rescue only where there are two heirs | The second heir appeared a second before the eviction. |

Refusing new events until the rescue is done would make the loss impossible. It was not tried: while a peer is down it would stop reports to save events that are about to age out.
So a disk that is lost while eviction outruns copying can still cost the oldest events.

The census was wrong three times: it took a squeezed disk and a draining peer for peers with room, and did not expect the longest runs to fill their 4 MiB for reports, after which nobody repairs those windows.

**Seed 303381** was the one of 4,300 that lost events: while one of four like peers had a hung disk, two others evicted both copies of a window that the fourth would have kept.
Its commit had been rebased away, and was put together again to play it. The first guess was the census's margin, as the window lay at the very edge. But both peers had been handing over for seconds. A scripted test then showed three faults.

| cause | fix |
|---|---|
| A rescue counted on an heir that answers pings while its disk hangs, and waited 10 s for each copy. For that heir it even passed over a sound peer that hands over itself. | It leaves out peers whose disks are slow. |
| It stopped at the first window that nobody could take. One log with old and new events had kept such windows on the peer. | It goes on, and comes back to them. |
| What a store would evict next was reckoned by age, though logs that an export holds go last. The seed had no export. | A peer that has heirs also hands over what goes in their stead. |

The last of these at first moved the store's edge itself. `drain_evicts_newest_events_first` then lost windows in the middle. Equals hear of an export's hold at different moments, so one took the others for heirs,
and its copies evicted what the export did not hold. `Upkeep.AnExportOfTheOldestEventsMakesNoHeirsOfEquals` shows such copies.

**Tests.** `Upkeep.*`, which scripts the rules whose mutants outlived 400 seeds. `simulate --upkeep`, which now also delivers backlogs and leaves drained peers running, and its mutants. `Segments.CopiesOfUnlikeAgeThatComeInTurnAreEvictedByAge`.
`test_healthy_beside_an_older_peer_means_two_copies_of_what_a_small_peer_evicts`, with the older peer as the heir and as the small one.

**Cost.** A peer that another outlasts lists each window once more, and half of its windows again after each restart of a peer. Up to three logs of old copies are open in place of one.
