# A backlog that fed itself

**Problem.** Three peers got a CPU quota of which they needed 70%, lost nearly all of it for 20 s, and got it back. They never caught up: 46 s behind
after 50 s, and growing. [Slow peers](slow-peers.md) had found no waste in a catch-up, but that was on idle cores, where nothing queues.

## What a late window cost

We logged every load, every answer with its thread's CPU time, and every assembler, and summed them by window. At 200 workers, on a shared machine:

| for one window | fresh | late, before | late, after |
|---|---|---|---|
| slices decoded | 10 | 18 to 25 | 10.0 |
| CPU for those, ms | 455 | 870 to 1,385 | 455 to 670 |
| look-ups and walks, ms | 52 | 100 to 175 | 50 to 60 |
| assemblers | 1 | 2.0 to 2.8 | 1.0 |
| segments fetched, of 2,000 | 0 | 80 to 1,360 | 0 to 130 |
| questions hedged, a second | 0 | 8 to 36 | 0 |

With 30% to spare, a window that costs 1.4 times a fresh one never gains. `perf` showed no new hot spot, only the same work done again.

## Why

1. **A long wait was taken for a slow peer.** A question went to a second holder after four times the median wait. Behind a backlog, whichever peer has the
   longest queue just then passes that test, and the second holder decodes the slice again.
2. **Five judgements disagreed.** The assembler then shunned that peer for 10 s, but the peer, which went by the roll, still surveyed its slices ahead. Each round of
   questions also chose its holder afresh.
3. **Busy looked like starved.** A peer with a queue used up its quota, and its loop stalled. Its work went to the others, which stalled in turn while it recovered.
   Stalls also lengthened pings, so links seemed far or lossy at random.
4. **Threads outran the quota.** Four surveys used it up in the first 15 ms of each 100, and the loop and etcd stood still for the rest.
5. **Assemblers stood in** after 0.7 s without a report, for a peer that was waiting for the same holders.
6. **Memory went by arrival.** Later windows could push out earlier ones.
7. **A full store was sent the same segments again and again.** At 280 workers, peers received and checked half as many segments again as they stored.
   A source now asks for room first. In the simulation, 9,110 segments are sent to store 9,004.

## What we built, and a wrong guess

We first removed 1, 2, 5 and 6: no hedge by time, one holder for each slice, claims in pings, and one queue by window with a bound on memory. A fourth symptom, the pace
of decoding, replaced the hedge for a peer that is slow but never stalls. It gained nothing: 22 to 27 decodings a window, and 43 s behind after a minute. The roll's
verdicts were changing several times a second. An idle peer under a quota decodes in a burst and looks three times as fast as a busy one, so no measure of the present
moment can compare them.

So a peer's present is now compared with the worst that the others have been in the last 8 s, and it must stand out against most of them: both, if there are two. The pace
went, as the wait for a decoding says the same once at most five are under way. Pings are judged net of stalls. Lanes follow a quota that changes. The same run then caught up in 31.6 s.

The simulation found one more. A pause of all peers counted as a 20 s decoding on the two that had one under way, and the third got all the work for 15 s. Pauses are now left out.

## Each change alone

Each row takes one change out of the finished code. The simulated peers decode for 70% of the time, so at best 20 s are made up in 40 to 47; `Backlog.*` in `peer_test` keeps these cases.

| without | simulated pause: decodings a window, caught up in | simulated throttling: decodings, assemblers | real, 130 workers: slices loaded a window, caught up in |
|---|---|---|---|
| all of it (0.3.0) | 12.0, never | 24.0, not counted | not run |
| nothing | 10.0, 41 s | 10.0, 1.00 | 10.1, 27 s |
| the end of hedging by time (put back at 1 s) | 24.3, never | 10.0, 1.00 | 16.3, never |
| the steadier judgement | 10.1, 41 s | 12.1, 1.26 | 12.1, 22 s |
| lanes that follow the quota | not simulated | not simulated | 10.4, 44 s |
| claims | 10.0, 41 s | 10.0, 1.07 | not run |

The real runs are single, on a machine whose load average was 50 to 80. The same job needed from 0.26 to 0.65 cores a peer on it within the hour.
So the counts are to be trusted more than the times: the run without the steadier judgement wasted a fifth and was still the quickest, as it happened to be given 0.75 cores against 0.64.
Two more runs were void, as the generator itself fell seconds behind. Asking for room, taking turns at the disk and the ledger's own connections were not timed alone.

| caught up in | 0.3.0 | now |
|---|---|---|
| 200 workers, a quota of which 70% is needed | never: 46 s behind after 50 s | 31.6 s, 29.5 s |
| 280 workers, three peers on two cores, frozen for 20 s | 37 s at 72% busy on a quiet machine; 13 s behind after 60 s at 76% | 48 s at 74% |

Before sources asked for room, a run of the second kind at 86% busy held its 24 s and did not gain.

## What is left

A late window is still read back from disk and checked again, into fresh memory, which adds about a tenth. Polling, pings and etcd cost no more in a catch-up, which takes
off about a fifth. With no waste at all, 20 s at 70% take 47 s to make up, and it is only those fixed costs that bring it near 30. A fault that begins behind a backlog is
named only when its window's turn comes, 16 to 20 s later in these runs. Only dropping the backlog could shorten that.

## Work that can wait

Repair, exports and pins rest nine times as long as they work while four sealed windows queue and decodings take over 0.2 s. They never stop, as a job may be stuck for want of that
repair, and [a pin that waited](backlogs.md#a-change-that-we-took-back) once lost its incident. For the same reason a pin does not rest while the store is three quarters full of
segments that reports need. Pins took 1 to 2% of the CPU in the runs above, so this is a precaution there, and we measured no gain.

We did not lower the priority of the analysis threads. Under a quota it changes nothing, and beside a job on the same machine it would delay reports.
