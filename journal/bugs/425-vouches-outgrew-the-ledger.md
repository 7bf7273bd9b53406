# 425: vouches outgrew the ledger

**Found by** the tester of the clients, a model.

**How it showed.** After 12,000 vouches and dismissals a second, the job's reports stopped for good, with its events acknowledged (`library/vouch_churn_stops_reports`).

**Cause.** The table kept every dismissal for 60 s. It outgrew etcd's largest request, and the seal was retried without end.

**Fix.** The launch that is analysed keeps 19,456 vouches that still matter and 1,024 that are spent, and any other launch keeps 512 of each.
If the seal or the coordinator has to drop a vouch that matters, one of those workers is listed in its place, and the job's processes are told that they are over the limit.

**Test.** `Attend.VouchesThatComeAndGoByTheThousandLeaveTheTableSmallAndTheReportsPartial`. The script and its control pass.

**Cost.** Reports stay partial for up to 60 s after such a burst. In the script, a peer with its ledger member took 506 MiB, against 85 in the control.
