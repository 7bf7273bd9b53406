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
