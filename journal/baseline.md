# The baseline, and what changed in the peer

The tag `baseline` is commit ee927c3. A job's events first came out as a right answer a little earlier, at 1c8b4e2, but
that commit links only with mold: GCC 12 puts the parts of an inline coroutine in a section that GNU ld discards, and
we had not yet built it the way a user would.

`bench/load/run.py --duration 20` at 400 workers, three peers, on an idle 32-core machine, the two commits in turn:

| | `baseline` | 62b2604 |
|---|---|---|
| cores, peers and etcd | 7.38, 4.24, 4.22 | 2.02, 2.33, 2.10 |
| largest peer's memory, GB | 7.60, 7.02, 7.28 | 1.28, 1.28, 1.24 |
| close to report, median, s | 3.37, 0.63, 0.65 | 0.41, 0.45, 0.40 |
| close to report, worst, s | 6.13, 0.72, 0.78 | 0.47, 0.57, 0.54 |
| onset to lasting answer, s | 2.54, 2.30, 2.18 | 2.03, 1.80, 2.54 |

The first run was also the machine's first, and is no fair measure of the gain. CPU halved and memory fell to a sixth.
The time to an answer did not measurably change: it is set by the windows that the verdict needs, not by the analysis.
An earlier set of three baseline runs, on another such machine, took 8.4, 7.1 and 5.0 cores, so machines differ widely.

Nearly all of the gain is the engine's ([engine-speed](engine-speed.md)). After its first round, a peer's profile was 81%
analysis, 11% receiving and 9% writing. The rest of the peer changed in three ways.

**Analysis runs at normal priority.** We lowered it so that acknowledgements would never wait for it. On a host shared with
other work it then starved: reports came 8 to 12 s late at a load average of 30 and more. The separate threads are
enough to protect acknowledgements.

**Windows in analysis are bounded by their events.** A fixed four at once could overflow the cache of decoded slices, which
evicts a slice between its survey and its walk and so decodes it twice. Our first bound allowed a single window at 150M
events/s on three peers. That saved no memory (4.8 GB), and one slow window left a backlog that barely cleared: 7.6 s at
worst. With at least two, and twice the memory for recent segments, the worst was 1.3 s. Those were runs on different
machines, with other changes between them.

**Pinning an incident no longer analyses it again** ([pinned-incidents](pinned-incidents.md)).

Memory at 1,000 workers on three peers is still over its goal. The next thing to try is to keep only waits after a
slice's survey, and to decode a sender again when a path needs its sends.
