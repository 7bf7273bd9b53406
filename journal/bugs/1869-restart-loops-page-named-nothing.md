# 1869: a restart loop's page had the kind `unknown`

**Found by** a tester (a model), in four of four real Flink loops.

**Cause.** A page takes the last confirmed finding. Each launch has only a few reports and begins its confirmation afresh, so `restarting` stayed a lead.

**Fix.** A job that is down after a failure gives the page its kind, lead or not. The JobManager's word confirms the finding, and names the failure's class.

**Test.** `Paging.APageKeepsTheCulpritThatWasConfirmedWhenItBegan`.
