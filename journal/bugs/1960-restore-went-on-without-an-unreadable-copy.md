# 1960: a restore went on without a copy whose reads failed for seconds

**Found by** a tester of the operator's tools (`restore_goes_on_without_an_unreadable_copy.py`). The latest copy's report files gave `EIO` for 15 s. The restore ended without them, and 21 of its 33 reports were served by no peer, under Healthy.

**Cause.** After 5 s a peer sets aside a job's newest file if another keeper is ready, as that one has the same reports. During a restore it does not.

**Fix.** Nothing is set aside while the ledger takes no reports. The restore waits for that peer until its files can be read, or until an operator moves them away or gives the stopped peer up.

**Test.** `Restore.WaitsForACopyWhoseReportsCannotBeReadYet`.

**Cost.** A copy with a file that never becomes readable holds the restore up, and `status` names the peer.
