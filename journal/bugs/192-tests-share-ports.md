# 192: parallel tests picked the same ports

**Found by** the model that ran the end-to-end stage four times on the released code. It showed as "Address already in use".

**Cause.** `free_ports` drew a random range, bound it to see that it was free, and let go. Another test could draw an overlapping range before the
peers had bound it, or at any time while a test had a peer stopped, or on a peer's spare fourth port.

**Fix.** Each test process claims 400 ports for its whole life, by binding an abstract Unix socket that is named after them, and hands them out in turn.
Such a name belongs to the network namespace, as ports do, and the kernel frees it when the process dies. A namespace for each test was the other choice. It needs
root, and the tests that fetch Flink need the machine's network.

**Test.** `tests/e2e/test_local_cluster.py`: four processes take 360 ports each. Without the fix some are shared.

**Cost.** At most 25 test processes at once in one network namespace.
