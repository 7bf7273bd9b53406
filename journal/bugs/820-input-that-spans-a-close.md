# 820: input that spanned a close barred 16 good windows

**Found by** the fault scenario `poison_on_both_sides_of_a_windows_close`, in a run of all light scenarios on four cores.

**How it showed.** Input that crashes the analysis fell into two windows. The next 16 were then published as `unanalysed`, though nothing was wrong with them.

**Cause.** A peer that crashes again after it has barred a window takes the job to be poisoned for good. The scenario passed only when two different peers met the two windows.

**Fix.** The window after a lone barred one is first tried in a child process. If the child dies, only that window is barred. A death of the peer itself still bars 16.

**Test.** `CrashRecords.BarOnlyTwoWindowsForInputThatSpansAClose` failed before the fix. The three scenarios of poison passed once after it, which shows little, as the old code usually passed too.

**Cost.** A job whose every window crashes has one more rehearsal on each peer.
