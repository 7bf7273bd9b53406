# 1120: what a job printed to a closed stream went to the peers

**Found by** a tester of the clients (a model), with `closed_stderr_is_sent_to_peers`. A job that was started with `2>&-` had its messages sent in the clear, also with credentials, and its stop read as a crash.

**Cause.** The file that holds the last words took the free number 2. The library's sockets and other descriptors could take such numbers too.

**Fix.** While the library makes a descriptor that it keeps, or looks a name up, placeholders that can be neither read nor written hold the free standard numbers. A print then fails with `EBADF`, as it would without holdup.

Moving a descriptor afterwards is not enough, as a print to a socket that is not yet connected raises SIGPIPE. Keeping the placeholders would mislead a job that checks for closed streams in order to reopen them.

**Tests.** The cases `no-streams` and `no-streams-later` of `test_a_stop_is_the_same_and_is_no_crash` failed before. The script now sees no text on the wire, and a stop.

**Cost.** Each such descriptor takes three more system calls.

**Left.** A closed standard number is still taken for a moment, by a placeholder or by a file that the library reads once. A job that reopens the stream in that moment gets another number, or loses it to the library's `close`.
