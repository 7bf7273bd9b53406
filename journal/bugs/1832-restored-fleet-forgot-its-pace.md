# 1832: after a fleet's restore, harmed jobs were `fine`

**Found by** the tester of the operator's tools (`restore_of_fleet_forgets_usual_pace.py`): 25 of 34 jobs began a new chain, and were `fine` at a quarter of their pace.

**Cause.** A fleet's ledger has only each report's digest. If it is copied after a job's keepers, the job's last report is on no copy. The next report then went on from nothing, though what a job has learnt is in every report. The same happened once all of a job's keepers were given up.

**Fix.** The publisher goes on from the latest report that any peer has filed, or that a receipt in the ledger proves. The new report names that one's digest, and its manifest has the window, for exports. The head is not wound back: the lost windows stay a gap that readers are told of, and are never published again. If a lost report turns up, it still fits in.

Winding the head back would have closed the gap, but would revise reports that a reader has seen and that a peer which was given up may still have.

**Tests.** `RestoreOfAFleet.GoesOnFromTheLastReportThatSurvives`, and `check_chains` in the simulation. `Fleet.GoesOnWithoutAReportWhoseEveryCopyIsLost*` had demanded the fresh start.

**Cost.** One more round of calls for that one report.
