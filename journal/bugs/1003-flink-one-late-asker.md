# 1003: one late asker among many got all-clears

**Found by** a tester of the clients (a model), with `flink_one_late_asker_all_clear`. One of 16 subtasks had its requests answered in 1.5 s and held the watermark back, so results were six times as old.
All 39 reports were all-clears. Among four subtasks it was named, but with the stage's mean of 390 ms.

**Cause.** The judge tested only the mean of a stage's askers, and learnt that as the usual while it stayed under the limit.

**Fix.** Each asker is also held to what the stage's slowest asker usually takes, and must be late itself in window after window. Nothing is learnt meanwhile. One late asker is named with its own time, and several name the system.

I rejected a usual for each asker without trying it. With few requests each, some askers would learn only their cache hits, and then page for misses.

**Tests.** `Replies.ThatAreLateForOneOfManyNameItWithItsOwnTime` and `ThatAreLateForAFewOfManyNameTheSystem` failed before the fix. `ThatWereAlwaysSlowForOneOrAreLateForEachInTurnAreNoFault` is their control.
The script now gives no all-clear in 39 reports.

**Cost.** The stored past of the unreleased engine holds up to 32 late askers for each stage.

**Left.** An asker that was always slow hides another that becomes no more than twice as slow as it. `Replies.ThatWereAlwaysSlowForOneDoNotHideAnother` is expected to fail.
Two more rules were rejected on paper. A usual for each rank among the askers blames the one that was always slow when others miss their caches in turn. A list of the slow askers pages for ever after a rescale adds one.
