# 20, 27, 163, 164, 167, 169, 174: the wrong thing stood out

**Found by** the testers of the verdicts and of the connectors, and in recorded and rebuilt traces.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 163, 20 | With a backlog on every link, or 80 ms between halves, healthy hosts were named and the straggler was not. | Links beyond the table, or first timed late, were new. Their flights dwarfed the straggler, and counted as noise against it. | Links outside the table share a past, and one as slow as several old ones is old. The past begins when the first messages have arrived. A newly and grossly slow worker is set beside the rest of the path. |
| 164 | A card 12 times slower in a ring got `none`. | It cost 12%, throughput varied by as much, and without a harm only 40% of an excess counts. | A link whose every message takes eight times as long, and 7.5 ms or more, counts in full. |
| 167 | Edge ranks, an idle rank, and the hosts beside one that failed its tasks at once were accused. So was one host when every link was slow. | A worker was set only beside others. | Time for a run counts only with more busy time, or as a change. When its like get quicker, a worker is set beside its own past. The whole network can be the culprit. |
| 169 | A key with every record was `unexplained`. | Idle instances left the comparison. | They stay in it, with no load. |
| 169 | A hot key in Flink SQL had TaskManagers accused in 21 of 21 windows. | That join's cost for a record swings severalfold between windows, in every instance. | The limit for an instance widens with how far the stage's instances change places. |
| 174, 27 | Healthy workers were further culprits, and ranks on shared cores were accused for passing spells. | Among many, some are always a little slow. | A mild suspect costs its excess less that of others like it. After two spells that passed, the next must last 8 s. |

"0.0x longer" for records of under a nanosecond, and "1.0x the runs" in long steps, came from whole numbers in the evidence. It now keeps thousandths.

**Tests.** `OwnPast.*`, the recording `slow-card-in-a-ring`, `Evidence.*`, `Past.MoreSlowLinksThanItHoldsAreNotNew`, `Lookalikes.*MildlyIll*` and `SlowWorkers.SpellsThatPassByThemselvesStopBeingNamed`, which is restored as it was for engine 3.

The command of 174 then gave no further culprit and no pause in 70 reports, in one run.

**What stays.** The recorded SQL hot key is still not named: 3 windows accuse a worker, 3 name the stage, and 15 say `none`, where 5e0184b had 14 wrong and 7 `none`. All six instances are fully busy, and the job reads
more records after the onset than before, so its known answer may be unfair. Four times the unrest, in place of three, also lost a real noisy neighbour in four windows.
