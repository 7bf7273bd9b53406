# Late reports (49, 50, 54)

**Found** in runs on separate machines and under CPU quotas, before these fixes. Every run here had three cores of a machine whose load average was 130 to 280.

## Losing a peer at peak load (49)

**How it showed.** Three simulated peers were 60% busy, and one lost power. After a minute reports were 11 s behind, and falling further. On real peers one survivor loaded 106 slices while the other loaded 53.

**Cause.** Questions went to a slice's first holder that answered. With three peers, the second holder of all the lost peer's slices is the same one, which so had 120% to do.

**Fix.** While the first holder is away, sources send to both others, so those now take turns. Holders survey ahead in the same order. It was found in the work on [shedding](../shedding.md).
A peer that is slow but answers keeps the old order, since the third holder may then lack the slice.

**Tests.** `Backlog.BothSurvivorsTakeOnALostPeersSlices` and `busy_survivors_share_a_lost_peers_work` both failed without it. The real survivors now load 80 slices each.

**Cost.** For a slice that was stored before the loss, one refused question in half of the cases.

**Left.** The run with 400 sources at 60M events a second was not repeated, so it may have had other causes too. Peers that are over two thirds busy cannot carry a third's work.

That earlier work also saw a lost question hold a window for 30 s. A call to a peer that has restarted is no longer waited out, which `Backlog.QuestionsThatAPeerLostWithItsPowerArePutAgain` now checks (27 s late without that rule).
Only the simulation can lose one frame otherwise: on a real connection, questions and pings fail together.

## A fault after an overload (50): open

With 80 workers and a quota of which 70% was needed, 20 s at a tenth of the need left reports 22 s behind. They caught up in 22 s, and a straggler that began as the overload ended was named after 14.6 s.

No work was repeated. One peer loaded 455 slices and analysed 46 windows, of 142 in all, and hedged no question. Reports come in order, so the fault's first window waits for 21 others,
which take 14.7 s at 70%. Only a faster engine or shedding would help. The run at 86% on two cores was not repeated.

`Backlog.AFaultThatBeginsAsAnOverloadEndsIsReportedInTenSeconds` expects to miss 10 s, and demands 17.

## A cold start (54): not reproduced at this size

`cold_start_of_many_processes` starts 32 processes a core within a second, each with its own TLS connections, on the peers' own cores.

| processes | runs | first report, s | result |
|---|---|---|---|
| 96 | 3 | 3.1, 3.9, and one not noted | passed; every report complete |
| 96, beside a full build on the same cores | 1 | 5.2 | every report complete, but the 23rd took 10.5 s |
| 400 | 1 | none | nothing was acknowledged in two minutes |

In the last, 400 processes that wake every 10 ms shared three cores with the peers, which could not even reach each other until those ended. So it says little about separate machines.
It leaves a lead: a source gives up a handshake after 2 s of silence and dials again at once, so a peer that has over 2 s of handshakes queued may do them again and again. That was not shown.

## Many jobs with an incident each, and the scout

Both come from [work that was set aside](../unlanded). These are single runs on five cores of a machine whose load average was about 170.

| load | result |
|---|---|
| 48 small jobs, each with a straggler from the same second | Reports stayed within a second. The peers went from 1.0 to 1.6 cores during the incidents. Each of 1,872 windows was analysed once, and there were 10.2 loads of slices for each. |
| 128 such jobs | They fell behind before any fault, and without one too: the peers got under two cores. The loop's profile was flat, with a tenth for sending and about as much for the scout's polling. |
| Six jobs of 2.4M events a second on 512 MB peers, paused for 10 s | They caught up within 12 s. 1,903 slices were loaded for 1,380, so 38% twice, and 144 windows were analysed for 138. |

So an incident makes a small job about half as dear again, and 256 of them need more than the 6.7 cores that they had. That was not run, nor shown to be the pins.
Slices are loaded again when memory is short, by a bounded share; how much of that is the scout's doing was not separated. No work was found that never ends, and nothing was changed.
