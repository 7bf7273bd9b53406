# Pins at their quota: one copy under Healthy, and copies without end

**Found by** two testers of the core, one by reading and one on real processes.

| how it showed | cause | fix |
|---|---|---|
| A pin that a peer evicted had one copy for up to 60 s under Healthy, though a third peer had room. | Peers listed each other's pins once a minute, and when the peers changed. | A peer that evicts lists at once. It is Degraded while a pin that it evicted has a copy to come, and that has the others list too. |
| With no fault, equal quotas and several jobs, the cluster was Degraded for 85 s and made 400 copies. | Each shelf evicts from the job that has most on that shelf. So a copy could evict a pin whose own copy evicted the first. | Pins have one rank across all shelves: their bytes and those of their job's later pins. A copy may evict only what ranks after it. |

The first had been fixed once and undone. That fix was Degraded for any missing copy, also of the new pin that the other keeper was still writing, and a third peer then made a third copy.
Now only the evicted pins count, and while all peers are there nobody copies a pin in the first 8 s after its last window.

Ranking by age alone would end the chase too, but a quiet job's old pin could then never be copied to a shelf that another job fills.

**Tests.** `AgedOut.APinThatAQuotaEvictsIsCopiedToAPeerWithRoom`, `PinCopies.PinsOfSeveralJobsDoNotChaseEachOtherRoundFullShelves` and `PinCopies.AQuietJobsOldPinIsCopiedToAShelfThatAnotherJobFills`.

**Cost.** With full quotas, a new pin can make the cluster Degraded for a few seconds. An evicted pin still has one copy for up to a second before any peer says so.
