# 1198 is open: a disk that hangs while a pin is written is never drained

**Found by** a tester of [1263's fix](1263-a-drain-left-the-last-pins-on-a-failed-disk.md) (a model), with `disk_hangs_while_pinning_blocks_drain`. After 90 s the drain still awaited "its pinned incidents", of which the peer had none. That fix did not cause it.

**Cause, by reading.** Only the pinner's thread says that a peer's pins have their copies, and that thread is stuck in the write.

**Why it is not fixed.** Another thread, or another peer, would have to give that word. The last change to this rule lost pins, and this bug loses nothing: the operator can stop the peer and remove it. No fix was tried.
`PinOnADiskThatHangs.DoesNotHoldUpTheDrain` is the expected failure.
