# 824: Pins gave up copies that a second failure needed

**Found by** a tester (a model), with `two_failures_lose_pins`. It came with the second fix of 406, and no release had it.

**Cause.** While a peer was absent, any copy but the last could lend its room. With `--tolerate 2`, or with that last copy in the absent peer's zone, a failure that is tolerated then lost the pin.

**Fix.** As many copies must remain as the cluster tolerates failures, and not all in an absent peer's zone.

**Test.** `PinCopies.NoneIsSpareThatASecondToleratedFailureWouldNeed`.
It was not run against the old rule. The script passes in both of its forms.
