# 825: Healthy and `drained` with single pins, beside full disks

**Found by** a tester (a model), with `healthy_with_single_pins_after_full_disks`. It came with the fix of 741, and no release had it.

**Cause.** The plan left full disks out, and an empty plan was taken to mean that every pin had its copies.

**Fix.** A full disk is passed over only when copies are placed, and not when they are counted. The shelves are listed again whenever a disk fills or has room again.

**Test.** `PinCopies.OneIsStillOwedToAFullDisk`. It was not run against the old code.
