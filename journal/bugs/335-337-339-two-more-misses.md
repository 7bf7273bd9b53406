# A slow network in long steps, a slow stage while shedding, and unlike calls (335, 337, 339)

A developer, a model, found the first two among the misses of 1,320 new random jobs. Each is one cause among several of its bug. Each test failed before its fix.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 335 | A host whose messages took 1.4 s was named, and then got ten all-clears. | Steps took two windows, and every other window held only the slow links. The usual delay was learnt from those, and they were compared with themselves. | In long steps, the sample of links includes those that were timed earlier in the step. | `accuracy_335_slow_links_*` |
| 337 | While a job shed, a stage that was four times as slow was never named. | A stage needed a fall in the job's speed, which 300 ms cannot show of long steps. | In a flat-out job whose speed is unknown, twice the usual cost is enough. | `accuracy_337_*` |
| 339 | Ranks hung in different calls, and the advice was to check that all made the same call. | The text did not look at the calls. | It lists up to four calls, each with a rank that is in it. | `WrongKind.OfRanksThatAllHang*` |

In 100 jobs of `--shed 7`, which the fix was made on, faults that were named in 10 s went from 52 of 66 to 54, and confirmed ones from 47 to 50. No other job of the 1,320 changed.

**Wrong guess.** I first took the all-clears for a wait that had not ended, and so timed its link at nothing. Guarding against that changed no verdict.

**Left.** Hot keys, quiet sources and dead links are still missed while shedding, since what was shed may hold the load or the message. No rank is accused where the calls tie, as a rank in a rare call may be the one that is right.
