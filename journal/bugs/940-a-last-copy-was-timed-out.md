# 940: a seal went without a last copy that could not be read for a while

**Found by** a developer (a model), with fresh seeds: `simulate --fleet 940700001` and `--placed 940500048`. A report lacked an acknowledged slice, and listed its workers as `silent`.

**Cause.** One holder came back with an old disk, and the other copy was behind a read error that later passed. A minute after the window's close, the fence took the second holder to have lost its disk too. That holder had said exactly which segments it could not read, and no other listed them.

**Fix.** A holder is never excused while it names an unreadable segment that no other holder has. The window waits for the read, or for `admin give-up`.

**Test.** `KnownReadErrors.OfALastCopyAreWaitedOutHoweverLongTheyLast` failed before, on promise 1. Its first form wiped the peer that had none of those copies, and passed.

**Cost.** If the only copy of a segment that was never acknowledged becomes unreadable for good, and another holder restarts before the seal, the job waits for an operator.

**Left.** A holder that starts with a log that it cannot read does not know what is in it, and is still excused after a minute. That loses events only if a second disk was lost as well, which is more than the cluster tolerates.
