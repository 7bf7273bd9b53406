# A window with no holder left was never sealed

**Found by** the simulation, at one of 10,000 fresh seeds. It was not shown on real processes.

A generation began a few seconds in the past, in windows of which one holder had been removed and two given up. A young generation waits 0.2 s for other launches, by its holders' clocks.
With no holder to ask, that time never passed: the job got no more reports, and new peers never became ready. With none left, the sealer now goes by cluster time.

The fence was suspected first, but it does count vacant and given-up seats.

**Test.** Seed 1003978, for as long as it tells this story. **Cost.** None.
