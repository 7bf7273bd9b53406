# 406: A restart evicted old pins

**Found by** a tester (a model), with `upkeep/restart_evicts_old_pins`. With full quotas, restarting all peers deleted up to 12 of 12 incidents that only pins held.

**Cause.** A peer visits its incidents again after a start. The others were not ready, so it took itself for a keeper, and its third copies evicted older pins.
Two more ways were found by reading. After 10 s of a peer's absence the others copied its pins, evicting older ones. And a restart pinned again what a quota had already evicted.

**Fix.** A peer that comes late to an onset lists the shelves first, and pins only what none has. With a full shelf it waits while enough peers to hold all copies are unlisted, and leaves an onset that later pins have displaced.
While a peer is away, copies take only free room, but for those of the latest pins, up to a sixteenth of the quota.

**Cost.** With full quotas, a dead peer's older pins have one copy until it is replaced or removed, and `status` says so. An absence of over 10 s can still cost as many of the oldest pins as the latest displace.

**Tests.** `FullShelf.DoesNotPinAgainAfterARestartWhatPeersThatAreNotReadyYetHave` failed before the fix. `PinCopies.OnlyTheLatestEvictAnyWhileAPeerIsAway` covers the plan.

**The first version went too far.** A late keeper wrote nothing once any shelf had the onset, so the width of a pin depended on which keeper came first, and `Pinner.AWidePinIsCopiedToAKeeperThatWroteANarrowOne` failed by chance.
A keeper with room now still writes its pin if the copies are known to be too few.
It also let no copy evict anything beside a dead peer, which left the newest incident on one disk. `test_the_latest_pins_outlive_every_disk` caught that.
A tester (a model) then found that a drain did not end beside a dead peer. While a peer drains, copies evict as usual. `AgedOut.ADrainOntoFullShelvesEndsBesideADeadPeer` failed before that.

## The rest: an absence still evicted pins

**Found by** a tester (a model), with `reboot_beside_drained_peer_evicts_pins`. Beside a drained peer, a reboot of 20 s cost 6 of 16 pins. Both exceptions above let a copy delete another pin's last copy, on the guess that the absent peer was lost.

**Fix.** While a peer is away, a copy displaces only copies that another listed peer also has. The peer lets go first and lists the shelves again, so that two cannot both give up the same pin.
The displaced pins get their room back when all peers are there, and third copies now make way before anything else.

**Cost.** Some old pins have one copy during an absence, and a drain beside a dead peer can end so. `/api/v1/pins` has one more field.

**What was left.** After the return, shelves may be packed a little differently, and a pin or two at the very end of the ranking can then make way for a second copy. That happened in 23 of 2,000 random absences with pins of unequal sizes, 18 of them beside a drained peer.
Counting all quotas' free room together did not help, and made pins chase each other. Without giving room back, it happened in 124.
Where no shelf has a spare copy, as with quotas of two pins, the one newest pin still evicts. `test_the_latest_pins_outlive_every_disk` failed without that.

**Tests.** `PinCopies.ASpareCopyMakesWayWhileAPeerIsAway`, `AnAbsenceCostsNoPin`, `NoPinGoesWhileAPeerIsAwayBesideADrainedOne`, and `AgedOut.AThirdCopyMakesWayBeforeAnyPinsLast`.

## The last of it: shelves were packed anew

Copies that were made during an absence stayed where they were, and so moved the free room about. A peer now lists what it has borrowed as well as what it has lent.
If the shelves without those changes need no copy, the changes are all undone. Otherwise, as after a lost disk or beside new pins, the plan is made as before.

Before the fix, 109 of 6,000 random absences cost a pin. `ShelvesThatAreRepackedAfterAnAbsenceKeepTheirLastPins` now demands that none of 1,000 does.
Both lists were in memory until [1162](1160-1162-healthy-with-single-pins.md). `/api/v1/pins` has one more field.
