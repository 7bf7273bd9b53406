# 405: Healthy with single copies

**Found by** a tester (a model), with `upkeep/healthy_after_replacement_with_single_copies`. A peer was replaced beside one that sheds, `status` said Healthy, and one lost disk cost most windows.

**Cause.** A pass of repair that had only one peer to copy to counted as done, and was repeated only if the dead peer returned. `survives` rested on the same pass.

**Fix.** Such a pass does not count. It is repeated when the peers change, and every 10 s.

**Cost.** While a large peer is dead beside small ones, `survives` is 0 and the walk is repeated. A peer with an empty disk is not ready until second copies can be made.

**Tests.** `UnequalPeers.AReplacementAtANewAddressGetsWhatOnlyOnePeerCouldKeep` and `NoFurtherLossIsSaidToBeSafeWhileEventsHaveOneCopy` fail with the rule taken out.
The first version of the former passed without the fix, because it replaced the peer before repair had come to rest.
