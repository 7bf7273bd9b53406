# One memory budget, and windows that cannot be analysed

## The problem

Every queue had a bound, but the bounds were constants that came to over 2 GB, and work in progress had none. Three peers in memory
cgroups, restarted 2 s after each death, on four shared cores:

| input, all within the documented limits | cap | release 0.3.0 |
|---|---|---|
| three jobs that declare 16,384 workers and run two | 2 GB | 36 deaths in 90 s, still going after the jobs had ended; 40,860 acknowledged events never reported |
| 16 workers with 2,500 operators of 240 bytes | 2 GB | 1,089 MB in my one run; it had been seen to crash in one run of three |
| 200 busy workers, and all peers paused for 20 s | 1 GB | 16 deaths, and no recovery in 70 s |

A sealed window must be published before any later one, so whatever killed a peer killed it again. Reading the code found the same kind
of fault without memory in it. A survey over a frame's size, a report over etcd's limit, or an exception in the engine each stopped a job's reports for good.

## Dividing the budget

| option | verdict |
|---|---|
| One pool that everything draws on | Rejected on paper. A window holds memory while it waits for slices on other peers, whose windows wait for slices here. |
| Count real allocations in `operator new`, and throw in the task that goes over | Exact, and it would survive changes to the engine. Rejected: it cannot say *before acknowledging* what a slice will take, so estimates are needed anyway, and it throws from any allocation. |
| Watch the resident size and push back | A survey takes 200 MB in a tenth of a second. Used only to decide when to trim the heap. |
| Fixed parts, each enforced by its user, with estimates for analysis | Built. It wastes what one part does not use: the scenarios peak at 15 to 76% of their budgets. |

With no cgroup the budget is three quarters of the machine. Caches keep their old ceilings, so a large machine's peer does not grow for nothing.

Windows can still deadlock among themselves, as a later one holds its memory until the one before is published, perhaps by a peer whose pool is
full of another job's later window. So only a job's next window queues, and one that has idled for a second gives its memory up if anyone waits.

Sealing has no part of its own. It holds about 500 bytes for each segment of one window, and the store already bounds the segments of the eleven or more that a job needs.

## The estimates

`tests/cost` measures the process's peak for each shape. My first constants were wrong for eight shapes of eighteen.

| one slice | took, MiB | first bound | bound now |
|---|---|---|---|
| 100 workers of 15,000 mixed events | 24 | 36 | 45 |
| 16,384 workers, two running | 33 | **32** | 41 |
| one worker, a million sends | 202 | **151** | 221 |
| 2,000 workers that only receive | 78 | **67** | 80 |
| 100 workers with 4,096 operators each | 65 | 84 | 87 |
| 16 workers with 4,096 names of 1 KiB | 164 | 205 | 205 |
| a window of 16,384 workers, two running | 107 | **106** | 117 |
| a window with 4,096 names of 1 KiB | 135 | **91** | 146 |

Usual input takes half its bound, because a header does not say how many events are receives. A slice is charged the bound only while it is being decoded.

The million sends showed a leak of sorts: 190 bytes an event of scratch memory, which each of a dozen threads would have kept for good.
A slice with such a worker is now decoded on a thread that ends.

A window's size depends on its job's names, which its manifest does not show. Charging every window for the worst, 130 MB, would let one run at a
time. The first of a job is charged a guess, and later ones by the answers of the one before; one that proves larger starts again with more.

## Declared workers

The tables with a row for each declared worker looked like the root of the first case, but a job that really runs 16,384 has them too, and the
deaths came from eight windows of each job at once. With windows bounded, and nothing else changed, it went from 36 deaths to none.
Their CPU cost is still there, and is flat: 38% in surveys, 20% in windows and reports, and 38% on the event loop. I left it.
So twenty such jobs, on 1 GB peers with four cores in all, kill nobody and delay a small job by 3 s at most, but their own reports fall minutes behind.

## A window that cannot be analysed

| option | verdict |
|---|---|
| Count from the manifest's headers alone | Cannot fail, but does not know who dropped events, which breaks the third promise. |
| Survey one worker at a time, and skip only the walk | Shares the builder, the most intricate code, with what has just crashed. |
| A census that only decodes, one worker at a time | Built. If the decoder itself crashes on a segment, nothing helps; it is fuzzed. |

I first meant to rewrite the manifest by compare-and-swap. That is needless: a report is committed with its window's description, and exports read
that copy. Peers may disagree on whether a window can be analysed, and the ledger takes one. A later window that is refused a look-up
moves its own `earliest` past that window in the same way.

## Crashes

Counting boots in the ledger since a window was sealed would blame windows for power cuts and rolling restarts. So each peer keeps its own record.

At first it wrote the window into a file around each step, and barred one that was under way at two deaths, the second while nothing else ran. I had reasoned that
kills from outside would fall in different windows. In a backlog they do not: every boot begins on the same one. Eight `kill -9` of all peers in a backlog
published 18 windows of a harmless job as `fault`, for good, in both of two runs. The test had used SIGKILL to stand for a crash, so it could not tell the two apart either.

| evidence that a window is to blame | verdict |
|---|---|
| Any death while it is under way | Wrong, as above. |
| A crash of any thread | An unrelated fault that recurs, as from an HTTP request, would bar windows in the same way. systemd's watchdog also sends SIGABRT. |
| A fault or `abort` in a thread that works on it, noted by a signal handler | Built. The handler has a stack of its own, for overflows, and checks who sent the signal. No step writes to the file any more. |
| That, or a SIGKILL after which the cgroup's `oom_kill` count is higher | Rejected. The count also rises for etcd or a neighbour, and a restarted container has a new cgroup. |

So a window that ran peers out of memory in spite of the estimates would do so again until they are given more. That costs time, and can be undone; a report cannot.
With a library that crashes peers on one operator's name, the cluster had 3 or 4 deaths, and reports went on.

Barring one window at a time would cost two deaths for each second of a job that is poisonous throughout, so the bar grows sixteenfold with each further death.

## etcd

It shares the cgroup, and keeps 5,500 log entries in memory whatever their size. Six jobs with reports of 270 KB, for 150 s:

| | the largest member's peak |
|---|---|
| as it was | 474 MB, and rising |
| one peer adds empty transactions, four at a time | 242 MB, and rising: commits were too slow on a busy disk |
| every peer adds its share, eight at a time | 158 MB, level after 25 s; 46 of it mapped files |

That took about 350 transactions a second, and takes none while entries average under 5 KB for each GB of the budget. Taking report bodies out of etcd would make it needless.

## Afterwards

The same four cores, on a machine whose load average was 40 to 95.

| input | deaths | largest peer | reports |
|---|---|---|---|
| 16,384 declared, 2 GB | 0 | 1,192 MB | all came, within 12 s |
| long operators, 2 GB | 0 in three runs | 1,153 MB | all that was acknowledged; a small job was 0.7 and 1.6 s late, and 10.7 s when another test shared the cores |
| a pause, 1 GB | 0 in three runs | 497 MB | caught up in 58 s once; twice not in 70 s, when the load itself was 10 and 22 s behind. With 4 GB it did not catch up either. |

At 1 GB a peer had loaded 664 slices when at 4 GB it had loaded 432, so a tight budget does cost second loads.

## A small job that was refused for 85 s

`workers_have_long_names_and_the_most_operators` also fills the disk budget, with two large jobs. In one run a small job was refused for 85 s, and a window of a large one
took 99 s. I suspected sealing's copies. That was half of it. With two runs at once on four cores, and each share and lease logged, there were two faults.

| fault | seen | fix | test, before and after |
|---|---|---|---|
| Copies ignore shares. The large jobs left 110 MB of 2,048, and copies for sealing then took up to 190. | The small job had no room for 8 and 17 s, in two runs of two. | Copies do not count against a job that holds under an eighth of the budget, and it may overdraw by as much. | No room; room for 1,000 slices in a row |
| A deadlock, which kept the disk full. On every peer a later window held the memory for windows, and its questions waited for room among the slices. Only the next windows could free that, and they waited for the first. Timeouts of 30 s, on one peer after another, ended it. | No report of either large job for 90 s, in 3 runs of 12, and in none of 6 afterwards. | A later window gives its memory up after a second of waiting for answers if another waits, as it already did when idle. | Four simulated jobs, 20 s after a pause, are 36 s behind; 2 s |

Not counting copies against any job would be simpler, but large jobs would then keep the disk over its budget as a rule, and eat into what sealing needs.

## Not covered

- Reports that peers have yet to archive are in each mirror. Hundreds of jobs that all have reports of a megabyte would outgrow it, and etcd's disk too.
- Holders bound a window's incarnations separately. Thousands of workers that all restart in every slice, on many peers, could still make a manifest that etcd refuses.
- A cgroup's memory limit is read once, at the start.
- Two jobs at their shares of the disk leave less than two logs free, and a small job that begins a new log can then be refused by that peer until one of them moves on.
