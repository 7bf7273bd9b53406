# 741 to 744: Full disks, and other leads about stores

**Found by** testers (models), as leads that they had no time for. Each test below failed before its fix. None of the fixes was run on a real full disk.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 741 | A drain did not end beside a full disk, though two others had room. | It waited for that peer to compare reports, and to take its share of the pins. | A peer that cannot write is passed over, like one that is down. A fleet's drain still waits for a full keeper. | `UnsoundDisks.ADrainEndsBesideOneThatIsFull`, `AgedOut.ADrainDoesNotWaitForACopyOntoAFullDisk` |
| 742 | A full or hung disk kept its seats, so one restart beside it was a second failure. A ledger seat could go to a full disk. | The planner looked only for failed writes. | Such a peer is seated only if there are too few others, and inherits no ledger seat. With three peers, a restart beside a full disk still stops reports. | `UnsoundDisks.OneThatHangsOrIsFullGetsNoSeat`, `LedgerSeats.NoneGoesToAFullDisk` |
| 743 | `why` said that the cluster had been down, where reports had only aged out around a returning peer. | The timeline looked for missing reports only before the first. | It now asks the store for gaps. | `Gap.IsNoOutage` |
| 744 | By reading, a power cut could leave an empty export in the place of an earlier one. | The draft was renamed without a sync. | It is synced first. | None, as the tests cannot cut the power under a command. `strace` shows the order. |

A peer whose sync fails as it starts exits with the file's name, and deletes nothing. That is by reading, and was left so. The drain that was slow with 100 ms syncs everywhere was not followed.
