The work that this entry describes is not in the product.

# Shedding

**Problem.** With no waste at all, 20 s of backlog at 70% load take 47 s to make up ([late windows](late-windows.md)), and a fault that begins meanwhile waits its turn: 18 s to be named.
Above 100% the cluster never caught up. Sources' buffers overflowed at different moments, so reports ended late *and* too ragged to judge.

## What to drop

| option | verdict |
|---|---|
| Some workers | Paths cross all of them. |
| Whole windows, such as one in three | The kept ones would be complete, but every third verdict `unknown`, and the judge needs windows in a row. Used only for a backlog. |
| The same slices of each window, with nothing sent for them | Saves the most. But the sealer, the roll call, owners and the engine all take an absent segment for a silent worker, and the count of what was dropped is lost. |
| The same slices, each replaced by a note of its count | Built. Sources already made such notes when their buffers were full, so sealing and replay needed no change, and a worker that dies is still noticed. It saves nothing that is paid for each segment. |

The last slices of a window are kept, in one run, as the judge reads the workers' state at its end.

## Where the decision lives

| option | verdict |
|---|---|
| Each holder refuses what it has no time for | They do not refuse the same, and the bytes have crossed the network by then. |
| In the job's record, at each seal | Seals stand still just when a disk or link is short. |
| A ledger key of its own | Another transaction, and sources would learn of it at different moments. |
| In the span | Built. It is written every second anyway, never changes, and no source can send without it. The price is that a change takes effect two windows later. |

## A backlog that has been acknowledged

After a pause, sources deliver 20 s in two or three, before anything is known of the pace of analysis. We considered predicting that pace from CPU use, but idle time means little on a shared
machine, and a restarted peer knows nothing. We also considered holding sources back until the pace was known, but a held window uses up its grace. So skipping has two halves: what is unsent
becomes notes, and what has been acknowledged is only counted, as a window that is too large already was. The first helps where delivery is short, the second where analysis is.

## The controller

It measures outcomes only, since the costs are about to change tenfold. The cluster's own part of a job's lateness is the sealed windows that wait, plus the time from a source's having a
segment to its acknowledgement, for the median worker at the median peer. Late telemetry and silent workers add to neither.

Each row is the simulated cluster of `Shedding.*` at 150% for two minutes, with the worst time from any second to the third analysed window after it.

| version | analysis is short | links are short |
|---|---|---|
| Give a slice back every 2 s until reports are 1.5 s late; shed at 2.5 s | 10.5 s: it gave all back, and was skipped every 30 s | events refused as late |
| Go by the delay beyond the quickest recent report; grace runs slowly while most workers wait | under 10 s | 11 s late at worst, and over 10 s for 34 onsets |
| Sources send no third copy when all peers are slow, and have fewer Puts in flight | the same | 6 s late; 8 onsets |
| Begin when reports come ever later, from 2.5 s on, without skipping | 7 s late | 9 s late; 5 onsets. Worse: it began later |
| The same, but watch from 1.2 s on | 5 s late; none | 7 s late; none |

The third row was a surprise. At 150% on the links, lateness grew as if the load were 225%. A source called any Put slow after 1 s, however slow the other peers were, and sent a third copy
of everything. Peers had stopped judging each other that way, and sources had not.

A decision takes effect only after the backlog and two more windows, so the first episode peaks 3 s above where it was noticed. Applying it to windows that already have spans would shorten that, but
sources would then disagree about those.

## A store that is too small

With 100 MB for a job that needs 180, the first version stalled for 24 s, and held up a small job for 21. Segments of skipped windows were let past the job's share, filled the budget, and left no room
for the notes. They may now overdraw it, as sealing's copies do.

The random simulation found the next fault. After a refusal for want of room, slices came back only every 12 s, since room is held for a whole horizon. But a backlog fills a store too, and that
job stayed partial for 84 s. It is now slow only while the room is really short.

## One survivor did the lost peer's work

`Shedding.DoesNotStartForOnePeersFailure` failed at 60% load, where two peers should have been 90% busy. Every slice of the lost peer went to the next holder, which was at 120% while the other
stayed at 60%. The two now take turns, and the worst report came after 1.2 s.

On real peers with quotas of which they needed 60%, 120 sources, and each peer losing power in turn, the survivors were still 4 to 6 s late in one loss of three, and shed. Pins and
repair took what they had left, and rested only after windows had queued. They now rest as soon as a peer is away and this one is over 75% busy, and repair rests between slices.

| a straggler that begins | before, s | after, s |
|---|---|---|
| as a peer loses power | 3.8, 3.8, 2.8 | 2.5, 1.8, 2.1 |
| as it returns, 14 s later | 2.9, 5.3, 1.7 | 1.8, 1.8, 2.0 |

These are single runs on a shared machine, so part of the gain may be luck. When the lost peer led the ledger, 1.2 s of that is the election.

## Two ways of shedding for nothing

- One job of 1G events a second on 48 peers took 3 to 4 s a report with no queue, since a slice needs 1.5 s to arrive. Its jitter was past both thresholds, so once it had begun to shed it never stopped.
  The thresholds now grow with the least delay, and the slower a job's reports always are, the more of them in a row must be late. That was tried only in the simulation.
- In about one simulated run in a thousand, a lost question held a window for 30 s on idle peers. The store filled behind it, sources waited, and that passed for overload. Their waiting now counts
  only while no sealed window does.

## On real peers

Three peers and 100 workers at 150,000 events a second, single runs.

| | a straggler is named in | whole and prompt again in | worst report |
|---|---|---|---|
| links at 150% for two minutes, four stragglers | 3.9, 4.9, 5.0 and 4.8 s | 14 s | 4.6 s |
| CPU at 150% for two minutes, 140 workers, four stragglers | **11.9**, 4.7, 4.7 and 3.3 s | at once | 12.5 s |
| a tenth of the CPU for 20 s, then 70% load, with the eager engine | 8.1 s; it was 18 at 200 workers | 25.5 s; it was 37 | |
| the same with the lazy engine, 140 workers | **12.9 s** | 26.4 s | |
| frozen for 20 s at 14% load, 130 workers; nothing was shed | 4.6 s | 4.6 s | |

A small job beside it lost nothing, but was up to 11.5 s late when CPU was short. With the links short, 71% of the whole run's events were kept.

The goal was 10 s. Both misses were under quotas of 0.1 to 0.2 cores a peer. In the first, no report came for 8 s as the quota began, and in the second for nearly 6 s after it was raised. We did not
find out why. Counting the skipped windows also still reads and fetches their segments, though the holders' lists have the counts.

## Three times the capacity

In the `overload` scenario no report came for 27 s, though the skip was decided after 8. We suspected the census, which fetches whole slices. But the first three late reports had verdicts: a window that had
been surveyed was always finished, a rule from the eager engine, whose survey was the cost. Now the walk is, and several unshed windows were walking side by side on a third of the CPU.

Single runs of `run_faults.py --seed 12 overload` on four cores of a shared machine:

| a skipped window that has been surveyed | worst report, s | verdicts during the overload |
|---|---|---|
| is finished | 26.7 (31.6 on eight cores) | about half of the windows |
| is given up | 10.6 | none until it had nearly ended |
| is given up if it has more slices than are now kept (chosen) | 12.0 (14.2 on eight cores) | about half |
| the same, and no slice comes back before a window has been analysed | 17.4 | about half |

The last two differ by less than runs may. The goal of 10 s is still missed. A census still loads whole slices, and waits behind surveys that are already on their lane. Windows are still analysed up to eight at
once, so they end together, and late.

The scenario also demanded a complete report 3 s after the backlog had cleared. It was older than shedding, whose decisions need that long to reach a report. It now demands one within the 25 s of the manual,
counted from the overload's end, and no partial one after it. Those runs took 11 to 19 s.

## Giving back on an idle cluster

Simulated seed 340 still shed 40 s after its faults had ended. Slow surveys that were already queued took 21 s of that, sealing 6, and giving seven slices back to an idle cluster the rest.

| a slice comes back every second, not every other, if | result |
|---|---|
| the cluster's own delay is under 300 ms | At 150% it gave all back before the queue showed, and answers took up to 13.6 s. |
| that delay is under 40 ms for each slice kept | The same. With short links the delay is low even while reports are half a second late. |
| the time from close to report is under that too (chosen) | The 150% tests pass, and seed 340 is whole 4 s before its limit. |

So only a job whose whole reports would take under 0.4 s gains. The 240 workers of `overload` do not.
