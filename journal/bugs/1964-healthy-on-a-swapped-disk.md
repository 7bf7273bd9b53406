# 1964: the cluster said Healthy beside a disk that had been emptied

**Found by** reading, as a recorded lead, and then shown on four real peers. One peer's directory was emptied while it ran, as when a volume is unmounted or swapped. Twenty seconds later all said Healthy, and still counted that peer's copies.

**Cause.** The probe opened its file by name each second, and so made it anew on whatever disk was there.

**Fix.** Once the probe has synced its block, a file without it fails the probe for the rest of that boot. The peer's copies then stop counting, and its log asks for a restart.

**Test.** `DiskProbe.FailsForGoodOnceTheDiskHasBeenSwapped`.

**What is left.** The probe is at the top of the directory, so it does not see the loss of only `reports` or `segments`, nor a swap for an old copy.

**Cost.** Deleting the file `probe` under a running peer makes it unready until it is restarted.
