# A machine is named on evidence that is absent or old (336, 340, 519, 967, 978, 979)

**Found** by developers, which are models, in random jobs and a recording.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 336 | A whole stage hung, and the early answer named one of its workers. | Workers whose events were late counted as not hanging. | They are left out of the stage's size. | `accuracy_336_*` |
| 340 | A restart was advised three windows after the fault. | A finding of another kind on the same worker renewed the test, under the old description. | No restart is advised once two windows, or a step, have shown under half of the slowness. | `accuracy_340_*` |
| 978 | A noisy host was confirmed in the window in which an absent rank halted the job. | The halt counted as a loss under the lead. | A worker that only waited has lost the job nothing. | `accuracy_978_*` |
| 967 | With the sink dead, a lone stage on 4.5% of the path drew advice to restart, in one run of a script on crowded cores. | It was credited with a halt that had begun long before. | A finding with so little of the path gets no loss from an earlier halt. That run was not replayed. | `SameWork.AHaltThatCameFirst*` |
| 979 | Eight workers on several hosts hung together, and one was confirmed. | Their runs had to begin within 100 ms to count as one hang. | From four hosts on, they may be a usual run further apart. | `accuracy_979_*` |
| 519 | `flink-sql-flat-out` had a lead in its sixth second, on a process that no path led through. | Only latency bore it out, whose range was not known yet. | Such a worker counts only from the job's seventh window. | the recording alone |

Each showed its bug before the fix. **Cost:** a straggler off the path is named later if it begins in a job's first six seconds.

On 1,500 new jobs (`--mixed --tell 50`, from seed 112,000,000), with the fixes of [332](332-the-cause-on-a-crowded-host.md), 904 of 918 faults had a right lead in 10 s and 856 were confirmed, both as before.
Confirmed windows with the wrong machine fell from 21 to 13. On the 150 jobs of `early_accuracy` in which 336 was traced, wrong early answers fell from 139 to 47 of about 19,300.

## What is left

- 336: a worker whose events are cut off just as the job halts for another reason is still named, unless [it goes on sending or the input has stopped](../a-frozen-machine.md). Naming nobody when several machines fall quiet would also delay the answer for a lost rack, so it was not built.
- 340: the finding itself still outlasts its fault by two windows.
- 338: marking a task that has no sibling in its round did not change the scripted verdict, and was undone. Why was not traced.
- 346: the Spark log's findings are mostly leads on a new stage's first tasks, with health `unknown`. Without them, a stage that hangs from its start would never be named. No fix was built, and `EXPECT_OPEN_BUG` 346 now shows it and the short profile.
- In seed 97100013 a hot partition, which nothing counts, seems to fall on the same worker twice.
- Four recordings miss the bar. In `lammps-slow-core` and `spark-succeeds-after-a-retried-task`, throughput is really down by 16 to 29% in the windows with leads.
