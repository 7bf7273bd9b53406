# 604: A fleet's wiped keeper said that reports were gone

**Found by** a tester (a model), with `t-ops/wiped_keeper_says_reports_aged_out`. A keeper with a new disk started before its two fellows. Every peer then served 1 of a job's 17 reports, and answered 410 for the rest.

**Cause.** The keeper took earlier reports for aged out once any current peer lacked them, even a peer that does not keep the job.

**Fix.** Only the word of a peer that serves the job counts.

**Cost.** Such a keeper answers 503 until a fellow is back, or they are given up.

**Test.** `FleetHistory.AKeeperWithANewDiskDoesNotAnswerBeforeItsFellowsAreBack` failed before the fix. The script passes, also with `--control`.
