# 449, 624 and 628: overloads that stay open

**Found by** testers. None is fixed.

| bug | how it shows | what is known | expected failure |
|---|---|---|---|
| 449 | 2,000 jobs collapse six peers, with up to 133 analyses for each report. | By reading, a grouped job's next window is taken up by one peer after another once it has waited 10 s, though all are equally busy. A window that queues at the gate, or is analysed with no questions, makes no claim. A story shows the repeats, but not that they cause the collapse. 400 jobs on three cores kept up, with one analysis for each report. | `Fleet.AnalysesEachWindowOnceWhenAllPeersAreEquallySlow` |
| 624 | A job that grows past its link in steps never sheds, and its workers are `silent` (`growing_job_never_sheds`). | Its weight counts only the events that came in time. Counting a silent worker's missing segments like its others was tried. The job still shed nothing, and its reports were 12 s late, so that was undone. It was tried before the last change for 320, and is worth trying again. | `Weight.CountsWhatASilentWorkerFailedToDeliver` |
| 628 | `feed` drops events when its job sheds, and says so (`feed_is_shed`). | Every source sheds its backlog when the span says so. No fix was tried. | none |
