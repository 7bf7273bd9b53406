# 1224: a test's fork caught AddressSanitizer's allocator locked

**Found by** a run of CI, where `Program.ForksAtRandomMomentsLeaveNoLockHeld` failed under AddressSanitizer. Sixteen copies side by side then failed in 12 of 46 runs.

**Cause.** The test was wrong for that build. Every hung child whose stack could be read was waiting for a lock of the sanitizer's allocator. The C library's `malloc` takes its own locks around a fork, and GCC 12's sanitizer does not.
The library's threads start and end outside the fork gate, which is safe with any allocator that supports `fork`. The test forks within microseconds of an open, while they do.

**Fix.** Under AddressSanitizer alone, each round waits for its first acknowledgement before it forks. That build still checks the memory of 300 forks beside a running shipper, but no longer forks during a look-up or a first handshake.
The plain build and ThreadSanitizer's are unchanged, and do.

**Wrong guess.** Four copies on four cores passed 16 of 16 runs, which suggested a mere time-out on a busy machine. The stacks of hung children settled it.

**Runs.** Afterwards fourteen copies side by side passed 42 of 42 runs. A second reader (a model) agreed with the change, and noted that a third look-up may still be ending at the first acknowledgement.
