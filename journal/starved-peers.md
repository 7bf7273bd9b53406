# A starved peer (1881, 1408)

**Problem.** On 400 machines, one peer of three lost 45% of its time to its host, and reports took 0.73 s against 0.33 s with that peer dead. Two starved peers gave up to 26 s. [Slow peers](slow-peers.md) has the earlier rule, and why remedies do harm when all are slow.

## Reproducing it

`bench/load/run.py --starve` has three ways: irregular stops of 5 to 200 ms for 45% of the time, a quota of 0.15 cores, and eight spinners on the peer's one core. `--steps` sums up the step log. All local runs had 400 virtual workers at 60M events a second from eight sources, for 25 s on eight cores, with the stores in memory. Starving begins about 2 s before the job, so the worst report is usually the first.

| at c96dcd88, one run each; ms, as median / 90% | polling | asking | the two commits | close to report: median; worst |
|---|---|---|---|---|
| healthy | 70 / 94 | 54 / 85 | 8 / 19 | 0.18; 0.38 s |
| stops, on the ledger's leader | 105 / 219 | 79 / 196 | 11 / 79 | 0.29; 0.79 s |
| stops, on a follower | 75 / 283 | 75 / 269 | 7 / 17 | 0.25; 0.67 s |
| stops, on two | 150 / 413 | 136 / 646 | 9 / 28 | 0.46; 1.65 s |
| a quota | 130 / 214 | 62 / 202 | 16 / 132 | 0.33; 0.86 s |
| spinners | 114 / 141 | 102 / 174 | 23 / 60 | 0.31; 0.69 s |
| spinners, on two | 172 / 942 | 152 / 1,461 | 20 / 110 | 0.60; 10.4 s, and it shed |

So no one step was to blame. The peer was seldom over the bound of a half. When it was, sources still sent it two slices of three, each poll and fence waited 50 ms for it, and it went on leading the ledger.

## Telling who is starved

| measure | what it showed |
|---|---|
| The loop's lateness, with a lower bound | A healthy peer with 400 TLS sources is late for 15 to 25% of the time, from its own work. Work would go round the busy peers. |
| That, less the loop thread's CPU time | Healthy peers read 3 to 5%, and a stopped one 33 to 45%. **Kept.** But beside spinners it read 10 to 14%, as the kernel lets a sleeper in first and the pools' threads wait. That run gained nothing. |
| Stolen time, from `/proc/stat` | On real machines it was mostly 0 to 6% or 30 to 60%, also on a nearly idle peer. **Kept,** since a 25 ms timer misses most of a short stop. |
| What other programs take, once the cores are 95% full | **Kept.** With spinners, 0.30 s became 0.14 s. |

The largest of the three, over 3 s, is the peer's *time lost*. Past 15% it gives way, if peers that lose under half as much have spare cores and loops for half of what the starved ones now do. That test of room is the refused work's, and lets two of three give way. Under a quota an idle peer is never throttled, so the loss fades over 30 s. Only a present loss begins it, or all would give way to a peer that had just restarted.

## What each change gained

One run each, with stops on the leader, from one build with switches.

| | median | 90% | worst |
|---|---|---|---|
| ab6f0911, three runs | 0.23 to 0.28 | 0.46 to 0.54 | 0.56 to 0.68 |
| giving way alone: no turns and no questions | 0.30 | 0.38 | 0.53 |
| that, and handing over the ledger | 0.19 | 0.32 | 0.54 |
| that, and last place in the spans, without the handover | 0.19 | 0.32 | 0.35 |
| last place, and no wait for it in polls and fences, without the handover | 0.17 | 0.25 | 0.32 |
| last place and the handover, with the wait | 0.16 | 0.23 | 0.30 |
| all | **0.14** | **0.18** | **0.23** |

**Knowing that a peer is slow gained nothing at the median by itself.** The segments and the ledger had to move too. The earlier entry's guess that the leader is not worth an election holds for a limit of 3 s, but not for one of 0.2 s.

Putting the slow last by a plain partition sent one of two starved peers two thirds of the second copies. Under two quotas that overloaded it: 4.8 s at the median, against 1.4 s before, and both shed. Each set now comes twice, once reversed. A starved peer also stood in for the healthy one after 1.4 s, and spent its CPU on decoding and copying, so it now waits as a fourth peer would. With both, that case gave 0.12 s, and 1.25 s at worst, with nothing shed. They were not measured apart.

## Old against new, alternately

| median; worst, in s | ab6f0911 | now |
|---|---|---|
| stops, on the leader | 0.23; 0.68 · 0.28; 0.56 · 0.23; 0.65 | 0.13; 0.21 · 0.13; 0.22 · 0.15; 0.29 |
| spinners, on two | 0.82; 8.4 · 0.51; 8.1, shed · 0.57; 4.2 | 0.20; 0.77 · 0.21; 0.66 · 0.25; 0.68 |
| stops, on all three | 0.71; 1.87 · 0.70; 1.59 · 0.76; 2.36 | 0.61; 1.63 · 0.57; 1.50 · 0.84; 2.05 |

An earlier build with all three stopped gave 0.74, 0.58 and 0.80 s, beside c96dcd88's 0.65 and 0.56 s. In one of those runs a peer gave way in its first seconds. So the guard holds within the noise, which is large.
With TLS and a source for each worker, at 20M events a second, a quota gave 0.31 and 1.11 s at c96dcd88, and 0.18 and 0.35 s with the first build.

## On separate machines

*The question, written first.* Signals, quotas and spinners only imitate a hypervisor. Does a peer that really loses its time to its host get passed over at 60M events a second, with TLS and a source for each worker, and do two peers then carry all of it? One machine has neither real stolen time nor a round trip. Nine machines of four cores are the fewest that carry the load and are likely to include a starved one.

One of the nine lost 37 to 55% to its host, and was made a peer. Five others played 400 virtual workers for 50 s. The network is a tunnel on the machines' own cores, with round trips of 2 ms. All six runs counted exactly the events recorded, and named nobody wrongly.

| ms from the close, at the median | all delivered | sealed | walked | read | the worst read |
|---|---|---|---|---|---|
| ab6f0911 | 237, 230, 322 | 280, 284, 355 | 438, 578, 598 | **510, 670, 660** | 1,100, 1,730, 1,500 |
| a002f666 | 93, 122, 232 | 108, 155, 278 | 189, 220, 315 | **220, 270, 370** | 410, 1,190, **3,980** |
| the limit | 104 | 116 | 158 | 184 | |

In the second new run a machine of the load fell 1.2 s behind, as two did in the third old one. In the third new run a second peer passed 15% and gave way too, so half of the second copies went back to the worst peer. That second peer then stalled for seconds.

| two peers with spinners, on top of their hosts; median and worst in s | ab6f0911 | a002f666 |
|---|---|---|
| 4 each | 1.13; 5.3, and 17% shed | 0.84; 6.6, and 9% shed |
| 16 each, two runs | 1 and 11 reports, up to 48 s late | 10 and 1 reports, up to 44 s late |

The logs showed two faults of mine. To a starved peer the healthy one's pings seem overdue, so it stopped giving way and took turns. And the healthy one, which waits for fetches from the starved, seemed slow to decode beside their idleness, so nobody had the turn. Room is now judged by the peers' own word, those that give way are no yardstick, and a peer that loses twice as much as another starved one comes after it. **Those three changes have not been run on machines.**

## What it costs

While a peer gives way, the other two store all segments and not two thirds, so their history of raw events shortens as if it were dead. It gets its work back up to a minute after it recovers. A ping's reply is about 20 bytes longer.

## What stands in the way

- With two starved, every acknowledgement needs one of them. If they cannot store the second copies, [shedding begins far too late](bugs/1881-1408-2160-starved-peers.md) (2160).
- A source that finds a healthy peer stalled turns to the starved one, and the fence may then have segments copied there. One such copy took 4.3 s.
- Groups and shards keep their holders, so fleets and split jobs move only their turns and questions. Neither was measured with a starved peer.
- An early answer still waits up to 50 ms for a slow peer in each round of its own. A reader whose peer is starved waits for that peer's stops. Neither was measured.
- Questions are not repeated any earlier than before. Once the starved peer is not asked, asking takes 27 ms locally, and there was nothing to gain.
- The healthy path was left alone. It took 0.15 s in one local run, and the best run on machines was within 1.2 times the limit.

## Safety

Sixty fresh seeds each of the plain, `--placed` and `--fleet` simulations passed. Simulated peers seldom measure their CPU, so a patched build had each report half of its time stolen in one stretch of 7 s in five. It passed 399 of 400 seeds, a hundred each of those kinds and `--elastic`.

The failure is a lead that was not traced, and its seed (`--elastic 216100095`) needs that patch. A process that had been dismissed as stopped ran on for 30 s, and died in window 209 with its last watermark under 207. It expired in report 208, and report 209 listed it again as `silent` and `terminated`. It had run in 209, but the oracle found no cause. No holder's order seems to bear on that.

`upgraded_slowly_and_the_last_old_disk_lost`, which the gate does not run, failed with `wrongly-listed` for workers 0 to 3, at c96dcd88 as after this change. No peer gave way in it. That was [a bug of the checker](bugs/2210-a-relaunch-that-the-checker-refused.md).
