# 1822, 1634: an early all-clear lacked a process whose events were acknowledged

**Found by** the tester of the promises, with `early_all_clear_lacks_an_acknowledged_process.py`, and as 1634 by `simulate --reused`. A process joined, all peers lost power, and three of four came back. For as long as reports waited for the fourth, `holdup why` gave a complete all-clear without that process.

**Cause.** A draft had only the statements in the holders' memory, while a fence reads their disks too. It also took whatever replies came, and asked only the first shard's holders of a split job.

**Fix.** Holders list the same statements with and without a fence. The chain counts the replies by the fence's own ballot. If a fence would not have the votes, and a process could have joined the job, the answer is not `complete`, and an all-clear becomes `unknown`. Findings stand.

An earlier fix gave such a job no early answer at all. That left a job with no answer, and no page, for as long as one peer stayed away after a power cut.

**Tests.** `Early.NoAnswerIsCompleteWhileAnAcknowledgedHello*`, `Early.NorWhileItMayBeOutOfView` and `Early.AnAnswerListsAProcessThatOnlyTheDisksKnowOf`. `Early.AJobWithAllItsDeclaredWorkersIsAnswered*` holds the exception.

**Cost.** While reports wait for a peer, a healthy elastic job's early answers say `unknown`.
