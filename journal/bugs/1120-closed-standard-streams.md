# 1120: what a job printed to a closed stream went to the peers

**Found by** a tester of the clients (a model), with `closed_stderr_is_sent_to_peers`. A job that was started with `2>&-` had its messages sent in the clear, also with credentials, and its stop read as a crash.

**Cause.** The file that holds the last words took the free number 2. The library's sockets and other descriptors could take such numbers too.

**Fix.** While the library makes a descriptor that it keeps, or looks a name up, placeholders that can be neither read nor written hold the free standard numbers. A print then fails with `EBADF`, as it would without holdup.

Moving a descriptor afterwards is not enough, as a print to a socket that is not yet connected raises SIGPIPE.

**My first fix closed a job's own log.** A tester (a model) found that with `library_closes_redirected_stdout`: the job used `dup2` while a placeholder was held, which was then closed. Checking first that it is still
a placeholder cured the long case, a name's look-up, but 2 of 60 runs still lost their output. So the numbers that are free at `holdup_open` now keep their placeholders, and only streams that are closed later are borrowed.
`StandardStreams.OneThatTheJobReopensWhileItIsReservedStaysOpen` failed before.

The placeholder was at first the root directory. A third tester (a model) found that an embedded Python then refuses to start, as its input is a directory, so it is now `/dev/null`. `StandardStreams.APlaceholderIsADevice*` fails with the root directory put back.

**Tests.** The cases `no-streams` and `no-streams-later` of `test_a_stop_is_the_same_and_is_no_crash` failed before. The script now sees no text on the wire, and a stop.

**Cost.** Each such descriptor takes three more system calls.

**Left.** After `holdup_open`, a stream that was closed looks open to `fcntl`, and `open` does not return its number. That was so before, too. A stream that is closed later is still taken for a moment now and then,
and a job that reopens it in that moment may get another number.
The expected failures are `test_a_closed_stream_is_reopened_under_its_number[on]`, whose control has the library turned off, and `StandardStreams.AJobGetsTheFreeNumber*`.
