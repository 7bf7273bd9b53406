# 741 to 744: Full disks, and other leads about stores

**Found by** testers (models), as leads that they had no time for. Each test below failed before its fix. None of the fixes was run on a real full disk.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 741 | A drain did not end beside a full disk, though two others had room. | It waited for that peer to compare reports, and to take its share of the pins. | A peer that cannot write is passed over, like one that is down. A fleet's drain then still waited for its groups' moves to end. It is now enough that the keepers which can write serve them. | `FleetHistory.ADrainEndsBesideAKeeperWhoseDiskIsFull`, `UnsoundDisks.ADrainEndsBesideOneThatIsFull`, `AgedOut.ADrainDoesNotWaitForACopyOntoAFullDisk` |
| 742 | A full or hung disk kept its seats, so one restart beside it was a second failure. A ledger seat could go to a full disk. | The planner looked only for failed writes. | Such a peer is seated only if there are too few others, and inherits no ledger seat. With three peers, a restart beside a full disk still stops reports. | `UnsoundDisks.OneThatHangsOrIsFullGetsNoSeat`, `LedgerSeats.NoneGoesToAFullDisk` |
| 743 | `why` said that the cluster had been down, where reports had only aged out around a returning peer. | The timeline looked for missing reports only before the first. | It now asks the store for gaps. | `Gap.IsNoOutage` |
| 744 | By reading, a power cut could leave an empty export in the place of an earlier one. | The draft was renamed without a sync. | It is synced first. | `test_an_output_that_cannot_be_synced_leaves_the_earlier_one`, which was written later |

A peer whose sync fails as it starts exits with the file's name, and deletes nothing. That is by reading, and was left so.

**924 is open.** With 100 ms for every disk operation, a minute of history is not drained in a minute. A step then takes over 300 ms, so only one window is copied at a time, for half of the time.
Judging a step by the time of one window alone did not help enough, and was undone. `ADrainEndsThoughAllSyncsAreSlow` is the expected failure.
