# 1961: after a restore, reports were `complete` without a running process

**Found by** a tester of the operator's tools (`restore_keeps_the_reports_and_loses_the_roster.py`). A job began, or gained a process, between the ledger's copy and a later one. The reports went on from the later copy, but were `complete` without a process that its last report had. A job that had ended in between was listed as silent for a minute. Objectives that were set in between were lost.

**Cause.** Carrying the ledger forward moved the job's head, and left its source table as it was in the older ledger. Only the ledger had that table.

| option | outcome |
|---|---|
| Stand-ins for the last report's workers | A report has neither source ids nor the launch, so the first process to be heard would look like a new launch and dismiss them. |
| Each peer saves the tables in a file | A fleet would rewrite it every second, and it would not match the last report. |
| The table in every manifest | It would double a small job's history. |
| **The table in a manifest when it changes, and once a minute** | Chosen. A table seldom changes, and the search reads at most 60 reports. |

**Fix.** The carry writes that table, opens the job if it has sources, and takes the objectives from the last report's description.

**What is left.** A table of over 256 KiB is not copied. A declared job lists its workers anyway. An elastic job of that size lists one worker until `holdup dismiss` or a new launch. Reports of 0.6 have no table, so a restore of those keeps the ledger's.

**Tests.** `Restore.GoesOnWithTheRosterOfTheLastReport` and `Restore.GoesOnWithTheObjectivesOfTheLastReport`.

**Cost.** A job whose workers come and go every second stores its compressed table with every report.
