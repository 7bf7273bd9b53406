# 446: each holder of a split job reserved room for all of it

**Found by** a reviewer, by reading, and shown by a tester with `stalls/split_job_refused_with_room_to_spare`. One worker ended, and every later report was partial.

**Cause.** A holder keeps room for what it has yet to take of earlier windows. It scaled that to its share only for rotating jobs. With seven windows waiting out the grace, it refused segments with half its store free, and the job took the refusals for an overload.

**Fix.** `Span::share_of` gives a holder's share for all three kinds of placement.

**Test.** `OpenStream.AHolderOfASplitJobReservesRoomOnlyForItsOwnShards`, which fails with the old share. A story of twelve simulated peers and 480 workers also failed before and passed after, but took 5 s, and was not kept.

**Cost.** None.
