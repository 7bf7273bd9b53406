# Healthy with one copy, when one peer keeps less than the others

**Found by** a new tester of the core, as a way round the fixes of 102 and 105. One peer had a small budget, or another file took most of its disk and stayed. It evicted, nothing copied
what it had held, and one lost disk after Healthy took 20 of 20 windows while the other stores were mostly empty.

The design had promised two copies only within every peer's retention. Now a peer that two others outlast hands its oldest events over to them before it evicts those, and repair does not count its copies of them.
If it evicts first, the cluster is Degraded until they are copied. Copying for every eviction was rejected: with equal budgets it would write each event a third time just before it went.

What failed on the way:

| attempt | how it showed |
|---|---|
| Handing over the oldest eighth by time | With 4 MB logs on 18 MB of room each eviction went past that, and the script never saw Healthy. It is now by bytes, and at least two logs. |
| A mark that only rose | Simulation: repair copied old events to the peer below its mark, and they were evicted unseen. |
| Advancing the mark while there were no heirs | Simulation: an heir's disk was full for 10 s, and what was evicted meanwhile was never copied. |
| Always leaving such peers out of repair's targets | Simulation: two drains ended with a segment on one staying disk. Stale news of like peers was the likely cause; they are left out only while two targets remain, and the failures stopped. |
| That exception in a handover too | Simulation: while an heir's disk was full, both handed over, and the short peer counted its own copy. A late signal of room was suspected first, and changing it made no difference. |

The simulation's count was wrong too, three times: it missed evictions of one large log written under an earlier budget, took a stalled peer's lag for lost reports, and demanded second copies of events
that had been too old for all peers but one before new ones joined.

**Tests.** `simulate --upkeep`, and its mutants. The script passes in both forms.

**Cost.** The two larger peers store up to half as much again, and keep that much less far back. It was not tried at high event rates, where copying may not keep up and the cluster would stay Degraded.

What two seeds and a later tester still found is in [the sequel](handover-second-round.md).
