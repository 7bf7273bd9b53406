# 1160 to 1162: Healthy while a pin has one copy

**Found by** three testers (models), on real processes.

**1160: a wide pin had one copy under Healthy.** Keepers pin different widths if their quotas differ, or if one has fewer reports yet. A missing copy was excused for 10 s, as its other keeper might be writing it, and with equal quotas the keepers did not even look.
A keeper now lists the shelves after each pin. It says at once that a copy is missing if quotas differ or all keepers have written. In the latter case the copy is made at once too.
With unequal quotas, each incident so makes the cluster Degraded for a few seconds. With equal ones, a new pin still has one copy under Healthy until its other keeper has written it.
`Pinner.AWidePinWithOneCopyIsNotTakenForDoubled` and `NorIsOneWhoseOtherKeeperHadFewerReports` failed before the fix, and the tester's script passes.

**1161 is open: pins past the quotas.** With `--tolerate 2` and overfull quotas, 7 of 27 pins were on one peer under Healthy.
In 720 modelled clusters, a tenth to a fifth of the pins lacked copies with equal quotas, and up to two fifths beside one large quota. They were a job's oldest, nearly always, and never its latest. So the plan is sound, and there is no room for more.
Deleting them would make Healthy true by destroying last copies. Staying Degraded would make that the lasting state of every cluster whose quotas have filled. Neither was done.
`survives` now counts those pins from the shelves as last listed. `FullShelf.StatusCountsThePinsThatNoOtherQuotaHasRoomFor` tests that, and has the expected failure.

**1162: a restart forgot what was lent.** What is [to be undone after an absence](406-a-restart-evicted-old-pins.md) was only in memory. Each such pin now has an empty file, and a peer that has yet to read the ledger no longer takes all peers to be there.
A crash in the half second before the lent pin is deleted still forgets it. `PinStore.WhatIsLentOutlastsARestartUntilItIsBack` failed before the fix.

**Pins that seemed lost after a replacement were not.** The script replaced one peer, lost another, and then looked for pins only on the other two. It left out the replacement.
