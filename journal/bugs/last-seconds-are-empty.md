# `--last` gave nothing while reports were late

**Found by** the author of the work that CI refused, with an overloaded cluster. The wait for an exited process then made it ordinary: such a job's reports trail the clock by over 6 s.

**How it showed.** `reports --last 2s`, `incidents --job J --last 2s` and `export --last 2s`, which is the manual's own example, failed with "no reports in that range" for a running job.

**Cause.** `--last` counted back from the clock, and the newest report is always older than that.

**Fix.** It counts back from the newest report, if the job runs and that report is fresh. So `--last 30s` gives thirty reports.
Counting from the newest report of any running job was weighed and left: a peer that has lost the ledger calls a job running for hours, and `why --last 30s` would give an old finding.
Reports that are more than 11 s late therefore still give an error, which names the range that the cluster has.

**Test.** `test_the_last_seconds_of_a_job_whose_reports_come_late_are_its_newest_reports`, seen to fail first. **Cost:** none.
