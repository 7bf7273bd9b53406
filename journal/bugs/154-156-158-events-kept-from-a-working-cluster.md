# 154, 156, 158: events did not reach a working cluster

**Found by** the tester of the clients. The tester of the core found the last two rows.

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 154 | After a 4 s cut of an uplink with 30% to spare, it stayed full, and half the events were refused. | Every lot that was a second old got a third copy, which needs 50% more. | While a holder is answering, a third copy goes only to one that has been three times as quick. | `CatchesUpOnALinkThatHasLittleToSpare` |
| 156 | With one peer just paused, a close gave up after 0.76 s. | The only two peers that had been asked were the paused one and one that awaited an election. | All are asked before the cluster counts as silent. | `DoesNotTakeOnePausedPeerForASilentCluster` |
| 156 | A name whose first address drops packets never connected. | That address had no time limit of its own. | The next is tried after 250 ms, beside it. | `test_a_name_whose_first_address_drops_packets` |
| 156 | A `forkserver` child that opened the job at import lost its last events. | It did not yet know that it was a child. | A process that is importing its parent's main module counts as one. | `test_a_childs_worker_ends_only_if_it_succeeds` |
| 158 | `holdup_problem` was empty while the ledger stalled. | Lots with no span set no problem. | Any backlog that has not moved for 2 s has one. | `SaysWhyWhenNoSpanComes` |
| | A close gave up after 5 ms. | A worker's introductions entered an empty backlog without restarting the 3 s for which the cluster may take nothing. | They restart it. | `IsNotStuckAsSoonAsItsIntroductionsAreTurnedAway` |
| | A source whose clock was 1 to 2 s off dropped its backlog. | After a pause all fresh replies were slow, the offset was within their error and so taken as 0, and that was a jump. | Slow replies do not unseat an estimate that they bear out. | `IsNotUnseatedBySlowRepliesAfterAPause` |

**Cost.** A holder that is slow but answering is passed over later when the third holder is slow too.

**Runs.** The scripts of 154 and 156 passed ten times in a row. Before those, the one with a paused peer failed once, beside two storms of forks with 69 threads waiting for its four cores: 3 of 120
jobs gave up in a round that took 4.7 s. That fits the documented 3 s for a cluster that takes nothing, during a starved election, but it was not traced.

**Traced later.** With three peers and twenty jobs on one busy core, 6 of 1,960 jobs closed with their event unacknowledged. Three gave up in one round of 3.8 s, by the documented rule; one of those was read, and said so.
The other three gave no reason, and had all begun in the last 50 ms of a window. One holder had the event and the window was sealed before the second copy came, so the library counted it as `refused`. In both cases that
were looked up, the event was in a complete report. Nothing is lost there, and the manual's table of counters says so.

**It breaks no promise.** A launch cannot join without the ledger, and the manual says that a close gives up on a cluster that has taken nothing for 3 s. The counters and standard error say so too.
Waiting longer would hold up the exit of every job beside a stalled cluster. `WaitsThreeSecondsForAStalledLedgerToLetItIn` pins the rule.

A lead, that a launch of 1.2 s under a new `run` can close with nothing acknowledged, is the same rule. Twelve chains of such launches ran on one core with their three peers:

| ledger | launches | with nothing acknowledged |
|---|---|---|
| no stall was seen; every close took under 1 s | 1,632 | 0 |
| on a machine that was compiling; three times, several chains stalled together and were told that the cluster was not ready | 397 | 14 |
| its members paused once for 3 s | 143 | 11 |
| beside six busy loops, in constant elections | 355 | 305 |

## 154 came back

**Found by** rerunning its script, which showed the bug in two runs of nine, both on crowded cores: 35% and 44% of the events were refused, and the link stayed full. The seven that passed lost 4 to 21% on the way.
One core for all three peers was first taken for the reason, but it showed on three as well.

**Cause.** Third copies were only half of it. The library let 64 requests await each peer, so after a cut it queued its whole backlog at once, six seconds of the link. Inferred from the library's
messages: requests on the slowest connection ran out of time or were sealed while they waited, still took their turn on the link, and were sent again. The simulated uplink has no time limit for what waits in it, and so never showed that.

**Fix.** Only 16 requests await a peer once they come to 256 KiB. A request is one slice, so this bounds the queue in seconds of the job, whatever its rate.
A window that follows the measured delay was considered and not tried: it cannot tell a queue from a slow disk. Asking the socket what it has not sent could, but needs more of the network's interface.

**Test.** `QueuesOnAThinLinkOnlyWhatItCanCarryInTime`, seen failing. The script passed in ten runs side by side, and lost 0 to 3%.

**Cost,** by arithmetic. A process with over about 50,000 events a second falls behind if all peers take more than 1.6 to 2.4 s to answer. The limit had been the 5 s of a request.
Smaller processes keep the old limit, and with it the old risk on a link of under 3 Mbit/s.
