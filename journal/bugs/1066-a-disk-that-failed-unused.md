# 1066: Healthy beside a disk that had failed

**Found by** a tester (a model), on a real failing disk. In an idle cluster a read of a pin failed, the pin was copied elsewhere, and `status` said Healthy. One more lost disk lost events in six runs of six.

**Cause.** Only a failed write of segments or of mended reports marked a disk as failed. Errors of pins, of the index of incidents and of reads did not, and an idle peer writes nothing.

**Fix.** Marking the disk at each of those places would have taken one bad file for a bad disk, and still missed a disk that nobody touches.
Each peer now writes, syncs and reads back one block every second, on a thread of its own. While that fails or takes over 10 s, the peer is not ready and none of its copies count. A full disk passes.

**Cost.** Each peer syncs once more each second, and peers' messages have one more field. A file system that is frozen for over 10 s makes an idle cluster Degraded.
The probe is in the peer's top directory, so it does not see a subdirectory that is mounted from another disk. The simulation has no probe.

**Tests.** `test_a_disk_that_fails_unused_is_not_healthy_until_it_works` failed before the fix. `DiskProbe.*` and `UnsoundDisks.OneThatOnlyTheProbeFindsFailedHoldsNoCopies` test its parts.
Each of those was later seen to fail with its part taken out: the sync, the read, the limit on a probe's time, the exception for a full disk, and the peer's use of the result.
The tester's first script now stops where it expects Healthy, and the second finds that every pin has two sound copies.
