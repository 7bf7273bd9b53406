# A false alarm about reports that the other keepers had retired

**Found by** a tester (a model): `simulate --fleet --upkeep 411100093` said "Healthy or drained, while peer4 has only the reports of windows 53 to 496".

**Cause.** The seed was played again at 2a8abeb7, with each keeper's range printed. The job's other two keepers had full budgets, and had retired its oldest reports. peer4 had room and kept them, until the run replaced its disk.
Reports have two copies only as far back as two peers' limits keep them, so no promise was broken. The checker demanded every report of any peer with room.

**Fix.** The checker excuses a report only if some peer has had it retired, and either no member has it or it is past this peer's own limit of age.
