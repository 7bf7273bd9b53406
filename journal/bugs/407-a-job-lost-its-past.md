# 407: A fleet's job lost its past

**Found by** three testers (models), with `upkeep/fleet_chain_restarts_with_no_loss`, `fleet/rerun_breaks_chain_with_no_disk_lost` and `stalls/returning_job_loses_its_past`.

**Cause.** If a job's goodbye came after its last window, the ledger had only the digest of its last report, and the keepers let the body age out.

**Fix.** No keeper retires a report that the ledger has as a job's last without its body. Once the job has ended, a keeper puts the body into the ledger.

**Cost.** One more commit for such a job. Bodies that an earlier release has already deleted stay lost.

**Test.** `FleetHistory.AJobGoesOnFromItsLastReportAfterAllHaveAgedOut`.
