# 1861: noisy machines were confirmed while a hot key had the path

**Found by** a model that ran the main job on 400 machines. The hot worker had 50 to 94% of the path, and machines with under a tenth were confirmed in four windows.

**Cause.** A worker that is newly out of time is credited with its busy time, whatever its share of the path. The ranking then doubles a machine with a measured cause, and halves more work. So a stolen core with no share at all outranked a hot key with over half.

**Fix.** The port of 1640 and 1641 [widens the rules for crowds](../measures-of-real-programs.md#the-crowd). Beside it, a slow machine with under 11% of the path now comes after any accusation whose worker has at least 30%, and four times as much. It is not confirmed while it leads beside such a suspect.

**Test.** `Blame.AMachineThatIsIllButNotInTheWay*` has nine scorers. With the port alone, the noisy one stayed the confirmed verdict for all of the hot key's twelve seconds. [Two other ways to show it failed](../who-may-be-blamed.md#showing-1861).

**Not shown.** It has not been run again on many machines. A slow link or lost packets have no worker's share, so the new rule does not help `loss-27`. [The next in line](../next-in-line.md) does, and has a rig that shows both.
