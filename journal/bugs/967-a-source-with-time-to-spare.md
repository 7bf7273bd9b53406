# 967: A mostly idle source was told to restart, in a job with no results

**Found by** a tester's script, `answers/elastic_job_without_its_sink_is_fine`, on a crowded host. It had been [taken for fixed](336-340-978-evidence-that-is-absent-or-old.md), with no replay of the run that showed it.
The job's sink is dead and has expired. The source, on 5 to 10% of the path, takes half as long again for each record, and 30 reports advised restarting it.
It passed on a quiet host. With the source made slower on purpose, it showed in four runs of four.

**Cause.** The loss of all results confirms whatever is named. The earlier fix looked for a crew that has halted, and a finding with a small excess. Here the sink is gone, and the excess is a large part of what little work there is.

**What failed.**

- Taking a throughput of zero for a halt in that earlier rule changed nothing on real processes, though its unit test passed.
- Giving such a finding no loss in a window with no results only put its confirmation off by nine seconds. It also confirmed a real fault of a task job late, and made two more windows of the traces wrong.

**Fix, in part.** No restart is advised for a slowness with no measured cause, while the job has no results and the worker is idle for most of its time.
`SameWork.ASourceWithTimeToSpareIsNotWhyResultsHaveCeased` showed the advice before the fix. The grades of 400 random jobs and of the 96 traces are unchanged. No new tester has run it.

**Left.** The source is still named, and confirmed. The same test has that as its expected failure.
