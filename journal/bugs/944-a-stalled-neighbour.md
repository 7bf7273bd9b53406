# 944: a stalled job took its neighbour's room

**Found by** `simulate --stalled`, in 2 of 12 seeds.

**How it showed.** In stores that held 16 s of each job, a job whose reports were stalled made its neighbour's reports late or partial.

**Cause.** A job gave way only for windows 15 s ahead of its next report, and only to other jobs' history. The neighbour had begun at the same time, so it had no history yet, and both were out of room after 14 s.

**Fix.** A job also gives way once nine of its windows await analysis, since its reports then need none of its open ones. What other jobs' reports need now counts as their history does.

**Test.** `sim_stalled`, which was the expected failure.

**Cost.** A job whose analysis is far behind keeps its new events in its own buffers sooner, if it shares a store that is over half full of events that reports need.

**A wrong guess.** The late window lacked only a watermark, so the stalled job's statements seemed to have used up the store's overdraft. No write had failed: the neighbour had been out of its share.
