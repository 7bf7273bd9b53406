# 1263: A drain left the last copies of pins on a failed disk

**Found by** the tester of the operator's tools (a model). The fix of [1009](1008-1009-1015-a-failed-disk-that-runs-on.md) caused it, and 2a8abeb7 copies these pins.

**How it showed.** With full quotas, the oldest pins had one copy. One peer's syncs began to fail, or its disk was frozen, and a new peer with 20 MB free was added.
The failing peer was called `drained` while it still served the only copies of three to five pins. Removing it lost them.

**Cause.** A failed disk's shelf counted as empty, so that its copies would not count. That also made it no source, and left its drain nothing to wait for.

**Fix.** While such a peer drains, its shelf lists the pins that no working disk has. They count as no copy, and are copied like any draining peer's.
One that cannot be read is set aside, and holds up the drain for a minute. Pins that another peer has are still never read from the failed disk, as a read may hang.

**Tests.** `LastPinOnAFailedDisk.IsCopiedBeforeTheDrainEnds` was seen failing. A second test covers a pin that cannot be read. The tester's script passes with failing syncs and with a frozen disk.

**Cost.** By reading, if reads of a last copy hang for good, the drain does not end, and each try delays the other peers' pins by 10 s until the peer is stopped.
