# 14 and 15: large jobs could get a small one refused

**Found by** earlier measurements, and listed as limits.

**15.** Shares were of the budget, even on a smaller disk. They are now of what the disk allows, if that is less. A cached figure had been rejected because nothing would correct it; the watcher of the disk now does, twice a second.

**14.** Jobs at their shares left under two logs free. Jobs that hold more than three logs now leave three free.

The first attempt kept two logs, and failed with five large jobs. A log's index was charged to nobody. Charging it made all four cases fail, because a small job's two logs then counted as
more than two, and it had to leave room for itself. One log too few was kept as well: a large job may begin a log just before it is refused.

**Test.** `CrowdedSegments.*`, whose four cases fail on the old code. The scenario with long names was not run.

**Cost.** A large job may hold two logs fewer: 6% of a budget up to 2 GB, and 128 MiB above. **Left:** a job counts as small until it has three logs, so one that is just growing can take that room for a while.
