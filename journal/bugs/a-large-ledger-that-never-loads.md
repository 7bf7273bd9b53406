# A large ledger that never loads

**Found by** the tester of the core, who filled the ledger with reports that two peers could not store, and then cut the power.

**How it showed.** The cluster did not come back, in two runs of two on three cores. With its fellows paused, one peer read its member in 23 s.

**Cause.** A peer allowed 30 s to read all that its member holds, and 5 s to check it. When the time was up it began again, while the thread of the last try read on. So each try was slower than the one before.
The same limit threw away the result of any inspection that took over 5 s, so damage in a large database was never acted on. Each learner that asked for an inspection started one more.

**Fix.** These reads have no limit as a whole, and fail only once etcd has been silent for 30 s. One inspection runs at a time.

**Tests.** `LargeMember.*`, against a gateway that takes a second for each page; both were seen failing. The tester's script now passes: with 1 GiB, on crowded cores, reports went on after 121 s.

**Cost.** A member that hangs during a read is asked again after 30 s, where its check was after 5.

**Left.** A learner still waits only 5 s for an inspection, and then copies a database that is too large to have been read. It checks its own copy before it serves.
