# The baseline, and what changed in the peer

The tag `baseline` is commit ee927c3. A job's events first came out as a right answer a little earlier, at 1c8b4e2, but
that commit links only with mold: GCC 12 puts the parts of an inline coroutine in a section that GNU ld discards, and
we had not yet built it the way a user would.

`bench/load/run.py --duration 20` at 400 workers, three peers, on an idle 32-core machine, the two commits in turn:

| | `baseline` | fac9da4 |
|---|---|---|
| cores, peers and etcd | 5.03, 3.96, 4.15 | 1.93, 1.65, 1.94 |
| largest peer's memory, GB | 6.96, 6.31, 6.83 | 0.72, 0.66, 0.68 |
| close to report, median, s | 0.71, 0.58, 0.66 | 0.37, 0.31, 0.37 |
| close to report, worst, s | 0.85, 0.76, 0.80 | 0.45, 0.40, 0.49 |
| onset to lasting answer, s | 2.37, 1.95, 2.13 | 2.35, 2.26, 2.11 |

By the medians, CPU fell to 47%, memory to a tenth, and a report's delay to 56%. Every run passed its checks. The time to an
answer did not measurably change: it is set by the windows that the verdict needs, not by the analysis. Memory is higher
in a long run (1.0 GB over 450 s), which we did not try at the baseline.

Halfway, at 62b2604, the same comparison gave 2.02, 2.33 and 2.10 cores and 1.3 GB against 7.38, 4.24 and 4.22 cores and 7.3 GB.
That first run was also the machine's first, so this time we touched its memory beforehand. An earlier set of three baseline runs,
on another such machine, took 8.4, 7.1 and 5.0 cores, so machines differ widely.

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

## Release 0.3.0 against the baseline

The two commits in turn on idle 32-core machines without AVX-512, after one run of each that is left out. The newer is 99994be, and each load ran for 30 s.

| | `baseline` | 0.3.0 |
|---|---|---|
| 400 workers: cores, peers and etcd | 4.27, 4.19, 4.40 | 1.60, 1.67, 1.69 |
| largest peer's memory, GB | 7.7, 7.5, 7.6 | 0.57, 0.57, 0.56 |
| close to report, median and worst, s | 0.67, 0.77; 0.65, 0.88; 0.62, 0.81 | 0.32, 0.41; 0.33, 0.43; 0.33, 0.46 |
| onset to lasting answer, s | 2.5, 2.3, 1.9 | 1.9, 1.6, 2.1 |
| 1,000 workers: windows published whole, of 31 | 8, 9, 11 | 29, 29, 31 |
| cores | 7.5, 7.0, 6.8 | 3.8, 4.2, 4.4 |
| largest peer's memory, GB | 14.2, 14.3, 12.8 | 1.6, 1.5, 1.4 |
| close to report, median and worst, s | 34, 42; 31, 38; 30, 39 | 0.9, 11; 1.0, 12; 0.9, 1.1 |
| `analyze` on one thread, nine runs: a bundle, M events/s | 24.5 to 27.1 | 54.7 to 63.5 |
| JSON Lines | 3.9 to 4.3 | 6.8 to 7.2 |

The runs left out were worse for both: the baseline took 8 cores at 400 workers, and 0.3.0 had 25 whole reports of 36 at 1,000. Machines of that kind have a disk
that cannot sustain 820 MB/s. A first try at 1,000 workers failed in both commits for a plainer reason: the benchmark gave each peer 2 GB, which is seven seconds' worth.

A 900 s run at 1,000 workers on a faster disk collapsed too, while confined to 14 cores of a machine with a load average of 50. The load itself fell 28 s behind, so we suspect
the cores, but we did not keep its reports. On all cores of the same machine, when quieter, 450 s were whole. We have not shown 900.

At 400 workers, 900 s at 99994be were whole: 100 answers in 2.6 s at worst, and reports in 0.47 s at p99.

## Short runs hid the disk

Our runs at 1,000 workers had lasted 15 s, and passed. The first of 270 s fell 72 s behind, over half its reports were incomplete, and
seven verdicts were graded wrong. We did not keep those seven, so we do not know what they named, or whether their reports were complete.
An 81 s run with a peer killed, meant to catch some, fell 29 s behind and had 16% of its events refused, but named nobody wrongly.
Two tries to bring them back failed: 126 s on another disk, and 108 s with the peers on three cores, where 89 of 112 reports were incomplete and none was wrong.

Our first suspect was the memory for decoded slices, which had just been halved ([slice-memory](slice-memory.md)). That was wrong.
One run of 90 s each, at fac9da4:

| segments on | memory for slices | close to report: median, worst | complete | disk busy | read back |
|---|---|---|---|---|---|
| the disk | 1,280 MiB | 7.2 s, 16.8 s | 84 of 93 | 81 of 108 s | 25 GB |
| the disk | 2,560 MiB | 11.0 s, 19.1 s | 84 of 96 | 89 of 113 s | 23 GB |
| `/dev/shm` | 1,280 MiB | 0.8 s, 1.0 s | 91 of 91 | | |

Both runs on the disk kept up for 12 s or more, and had fallen behind by 18 s. The three peers write 820 MB/s to the one virtual
disk, which takes 2.3 GB/s from `dd` for two seconds; we did not measure what it sustains. Only the last two seconds' segments stay in
memory, so a peer that is behind also reads from the disk that held it up, which probably keeps it behind. With a peer killed and no disk,
the larger budget made little difference either (2.3 s against 2.6 s at worst), so the smaller one stays.

The disk is not the only way to fall behind: a later 180 s run in `/dev/shm`, on a machine whose host kept its cores waiting, was 10.9 s
late at worst. We did not repeat it, so the host is the likely cause and not a proven one.

[Backlogs](backlogs.md) has the cause of the wrong verdicts, and what was then done about memory.
