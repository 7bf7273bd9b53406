# An independent check of the roster, the launcher and stored data

A model that wrote none of this code tested it on real processes for about 45 minutes, on three cores of a busy machine. Each job wrote down what it recorded and what was acknowledged, for each window and worker, and that record was compared with what every peer served. A process was cut off with a packet filter, and a PID namespace stood for a container, so that nothing could prove its exit. Most stories ran once on each build. No delay was judged.

## Hiding a process

There were 47 stories of 135 s. The first 32 ran again with all peers down for 20 s, which showed no new kind of fault. No acknowledged event was lost, and no report was revised.

| story | at first | now |
|---|---|---|
| A process closes, and its cut-off successor only receives, or only enters collectives. So does a rolling restart, or a relaunch with the same `run` before the job has closed. | `complete` for good. With a straggler in it, 92 reports confirmed a slow network. | **Still `complete`.** The network is no longer confirmed, but `why` still says "all 8 workers". A known issue (1301). |
| The same successor sends messages. | It is listed, but only its worker whose messages reach another process. | The same. |
| A whole job is cut off for 80 s, and another launch runs for 10 s meanwhile. | The member that stays cut off is forgotten. | A known issue (1302). The rule allows it. |
| A process briefly opens the workers of one that is cut off. Or a coordinator closes, and its successor does not adopt a cut-off process. | It is forgotten. | The rule counts both as a new launch. |
| A coordinator dismisses a cut-off process, and its successor adopts it. | The adoption was ignored. | Fixed, and run again. |
| In a rolling update the new process is heard and then cut off, and the old one closes. | `complete` after 60 s. | Fixed, and run again. |
| A job has scaled to zero, its coordinator is cut off, and a new process starts. | `complete` after 60 s. An earlier fix had caused it. | Fixed, and run again. |
| With no `run`, a successor adopts a cut-off process. | `complete` after 60 s. | Fixed, and run again. |

The first window of a relaunch with no `run` was also `complete` without a process that nobody had yet heard of, as were two windows after an operator dismissed a process that still ran.

## Ordinary restarts, beside 0.5.0

Of 28 restarts and rescales, 15 had the same partial windows or fewer. Eight had one or two more, mostly because a relaunch's first window lists the members of the job that had closed. Five were partial for good.
Three of those are fixed, and all 28 were run again. **Two remain:** a coordinator and its processes that are killed, and launched again with the same `run` and blocks; and an elastic job with no `run` that is killed and relaunched within one window. 0.5.0 ended those listings after 60 s.

Real Dask went through a scale-up, a retirement, a worker behind a firewall, a kill and a relaunch. Both releases listed the same workers in the same windows. Real Spark with dynamic allocation and a relaunch had no partial report in either. Flink, PyTorch and MPI were not run.

## How a process ends

Of 31 endings, 25 drew the alert that a user would expect. The others had three causes, which are fixed. Then 36 of 36 passed, of which four now expect a warning and not a page.

- A container whose entry point ran a shell that did not `exec` paged at its stop. It now warns.
- A crash inside `job | tee log` or `job; echo done` read as a clean end, with no warning. It now warns, where 0.5.0 paged.
- A segmentation fault after a SIGHUP or SIGTERM that the job had survived read as a stop. It now pages.

The 36 ran again with all peers down as the jobs ended. Four failures then only warned, as the manual says they may, and `why` said of one of them that it had ended. One job that had closed in the outage paged when its wrapper was killed 40 s later.

Twenty-one programs forked, exited from threads and handlers, became daemons, dropped their privileges or ran out of descriptors, with the cluster up, hung and down. Their output and status were as without holdup, except that a signal to the whole group came twice, as the manual says. The longest delay was 2.5 s. A shell's job control was unchanged on a terminal.

## The jobs' protocol

The peers were upgraded to a build with another protocol of their own. The job stayed watched and did not page. In turn, none of 124 reports was partial, and a second run's counts all matched the job's. Together, one of 80 was partial, which the manual allows.

## Stored data

**Copies that were taken in turn under running jobs stopped all reports after `holdup restore`.** [That is fixed](restoring.md#copies-in-turn-under-a-running-job), and so is a restore of two peers beside a current disk.

A restore of one peer lost no report, event or pin, whether the others ran or started 20 s later. Nor did the command on current disks. Old disks without the command formed no quorum, and said why.
A hung disk was drained in 1 to 3 s in four runs, three of them with full quotas. Another peer was then wiped, and no pin was lost.

## The scripts of the known bugs

Those of 309, 1105, 1198, 1264, 1301, 1302 and 1303 pass, and so does the upgrade of 1304. Its change of token no longer pages, but the script still fails, as the job is unwatched until it restarts.
Another sequence of steps in the dates (1264) and a drain of stuttering disks (924) pass too. 1067 and 1183 were not tried in another form, nor 1191 on a coroutine's stack. 1305 and 1306 were open when the check began.

## Replaced tests

I read the changes to the roster's tests in `coordinated_test.cpp`, `lives_test.cpp`, `test_elastic.py`, the fault checker and the simulation's `invariants.cpp`, and not the rest. They follow the new rule, and three are weaker.

- The fault checker excuses a gap after any partial report, where it wanted `expired`. It still demands that no process that runs on was heard in the last minute, and that the gap is under `missed`.
- `TheTableForgetsThoseThatHaveLeft` no longer shows that the table is bounded.
- The oracle takes any life that another process has run as a relaunch, whichever is the newer, so it could not see the rolling update above.

## My own mistakes

Three clusters at once overloaded the cores, and reports that were only late looked lost, so those runs were repeated with lighter jobs. A count of pins' copies at first included the empty files that mark a retired pin.
