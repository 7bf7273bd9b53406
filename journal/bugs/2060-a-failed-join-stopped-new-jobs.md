# 2060: a second cell that failed to join stopped all new jobs in the first

**Found by** the tester of the core (`failed_join_stops_all_new_jobs.py`).

**Cause.** The joiner's first visit wrote a list of cells into the first cell's ledger. That cell was then neither alone nor joined, and could join only by visiting the second, which a firewall forbade.

**Fix.** A lone cell counts as joined in that same write, if the visitor is a second cell that has never joined and has no names. A restored or wiped cell that a member visits must still copy the names first. The model of cells was not extended.

**Test.** `SeveralCells.OneThatFailsToJoinDoesNotStopTheFirst`. **Cost.** None.
