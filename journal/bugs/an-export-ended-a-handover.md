# A slow export ended a small peer's handover

**Found by** a tester of the operator's tools, with budgets of 16, 40 and 40 MB and no fault.

**How it showed.** During an export over a slow link, the small peer evicted recent events that it had not handed over. They had one copy under Healthy, and went with the next lost disk.

**Cause.** A peer's heirs are those whose oldest events are older than its own. An export holds the same events on all peers, and once those are the oldest everywhere, all look alike.
[An earlier fix](handover-second-round.md) had made that comparison ignore holds, so that equals would not take each other for heirs.

**Fix.** A peer that has heirs keeps them for as long as it evicts later events in place of held ones, and until its older events have caught up with those. A hold so neither makes heirs nor unmakes them.

**Tried first.** A peer that hands over ignored holds, and left them to its heirs. That mended the tester's case too. But with budgets of 100, 100 and 85 windows, or 100, 85 and 70,
over half of a long export's held windows were lost, which had all been kept before. Removing the hold would bring back [exports that are overtaken](../exports.md).

**Test.** `SlowExport.DoesNotEndASmallPeersHandover`, seen failing. Both fixes were compared in 32 simulated settings of budgets and holds. The tester's script passes.

**Cost.** The heirs take copies during an export, as at other times, and so have less room for later events beside the held ones.

**Left.** A small peer that restarts during such an export has forgotten its heirs, until the export has ended. Peers would have to tell each other how much room they have.
`SlowExport.DoesNotEndTheHandoverOfASmallPeerThatRestarts` is expected to fail.
