# One rule for `complete`

## The problem

In 91d9e291 `complete` meant that no rule had found a reason to list anybody. Testers showed five ways to make it false on real processes (309, 1105, 1264, 1301, 1302), and four to make reports partial for no cause (1102, 1104, 1110, 1112). Each was a guess that ran out, or a guess that was absent: a silent process expired after 60 s, a vouch was matched with a process by timestamps, and lives were ordered by their clocks.

## The rule

[The manual](../docs/guarantees.md#3-nothing-is-silently-missing) has it in four sentences. `tests/model` has two Spin models, with their mutants.

## Decisions

### What shows that a worker ran

| option | why not |
|---|---|
| A receive whose send the look-ups do not find | They go back 10 s, and give up at once on a sender with no segments. A successor that counts from 0 again looks like a backlog. |
| A receive that wakes its receiver | A process upstream of the bottleneck never wakes anybody. |
| A collective that an ended member used to enter | A group's members may change. The testers' own jobs close a process and carry on with the barrier, and expect no listing. So **a cut-off successor that only takes part in collectives is still not seen.** |
| **More receives than sends** | Chosen. It needs one number for each worker, and a late message shows nothing however late it is. |

The count is unknown across a gap, so there it is raised to one window's sends. On 139 recordings of Flink, Spark, Dask, PyTorch and MPI, the workers listed, the confirmations and the number of rows were the same in every window as in 91d9e291.
The simulation found two faults in the count: a new generation forgot it, and a launch that takes the job in mid-run has messages in flight that nobody counted. Sends that are never received inflate it, and delay the listing by as many messages.

### What names a process

I first meant to add a ticket that the process presents. But a block of worker numbers is already presented, and Spark and Dask never reuse one. So the block is the ticket, and neither adapter changed.

What was left was a coordinator's failover. A repeated vouch cannot be told from a reused block, which is bug 309. To read "vouch before `coordinate`" as "the same process" would have needed no new call, but would have made 309 worse: false at once, and not after 60 s. So a repeat is a mistake that keeps the block listed, and the new `holdup_adopt` says "the same process".
`vouch` does not refuse a reused block. Python and Java would throw into the job, and a program that ignored the error would have an unvouched process.

I tried on paper to keep reuse by counting: k vouches need k processes. It fails if the two processes are heard in the other order and the first says goodbye.
**Spin found two more things that I had missed.** A reused block hides a process if the first vouch was never acknowledged, and also if the second process is heard before its vouch. Nothing at the cluster can show either, so "never reuse a block" is a duty, and the check is only a net under it.

### Is a successor "a new launch"?

A process that is killed and replaced in another container gives no proof of its exit. To list it for good would make every such restart need an operator. So a process whose workers have all been opened elsewhere has left, after the same 60 windows as before. If it works on unheard after that, only its messages can list it.

A job with no `run` has no name for its launch. It is taken to be launched anew when a process begins while no member is heard, and that is undone if a member comes back. Comparing starting times would have dropped a cut-off member as soon as all the others had turned over.

### The order of lives

A source counts its lives. Between sources, the later life is the one that the cluster heard of later, and a failure wins a tie. I first let an end count only in a window in which its life ran. Two existing stories then failed: a successor that runs and ends wholly unheard must end its predecessor's silence. So that one case still asks the clocks, and only as a second condition. Spin then found that of two failures the later must be kept, or an end between them clears both.

**The models passed, and `dates_step.py steps=15,0` still failed.** They assume that statements land in windows in the order of real time. After a step back, the successor's land in earlier windows, which the first process has already closed as running, so the failure looked like that of a stray double. Now a life remembers such a rival, and an end that comes in a window in which its life did not run does not clear the rival's failure. The models do not cover this. I first thought of filing a newcomer under the last planned window, but that would have left it unlisted until then.
The script's other complaint was a closed process that stayed listed. Peers refused its goodbye, which was held in a window that was planned and yet to come.

The price is a needless listing. If a worker fails in one process, and runs and ends in another, and the cluster first hears of both in one window, the failure stands.

### What a tester found

Of 32 stories on real processes, 21 held. Three of the causes are fixed. A relaunch with a fixed `run` and the same blocks was partial for good, which was worse than before. An adoption after a dismissal was ignored. And the network was confirmed beside an ended member of a collective.
Fifteen more stories found three more, which are fixed too. A newer process that was cut off was dropped when the older one closed. A coordinator that had scaled to zero was dropped when an executor began. And an adopted process stayed superseded.
Two of the first are known issues: a successor that sends no messages, and a stray launch during a long cut. Sends to an ended worker do not list it, as they do not show that it ran.

### What the simulation found

An end could not be taken back if an earlier life had ended in the same window (plain seed 150). An adoption moved the time from which a process was owed, so it was unlisted until then (`--elastic 7032`).
The goal of 20,000 fresh seeds was not run, for lack of cores. `--lives` seeds 5239 and 5262 fail on 91d9e291 with "a job sheds with no overload", and `Overload.IsNotABacklogThatShrinksSlowlyBesideAnAbsentWorker` failed twice when only its random draws or messages changed. That is an open fault of the shedder, which the gate's present seeds happen to miss.

### A failure after a successor's end

`--elastic 5800058` and `--overload 1799562573010` gave false `complete` reports for one cause, and the oracle was right. A process runs a worker on, while a spare opens it, ends it and leaves. Then the first life fails. The cluster had heard of it first, and it ran at no later window's close that the cluster saw, so the spare's end stood. The model misses this because its lives never overlap.

My first fix let any failure prevail over an end with an earlier time. Both seeds passed, but a living process states its failure again in every watermark, so after a step of the clock a mended failure would come back. Now the times count only while the failure is later than all that had been heard of its source. That leaves 1352.

`--fleet --elastic 1799562573008` fails only without the change that keeps owing an adopted process and remembers a dismissed one, and is now in the gate.

### Size

The goal was 500 lines fewer under `src/`, and it was missed. The matching, the doubts and the expiry went. But the count of messages, the order of lives, relaunches and `holdup dismiss` added more.

## Tests that were replaced

Somebody who did not write the change should check these.

| old | new |
|---|---|
| `Coordinated.SoIsOneThatHasExpired`, `Pair.AProcessThatExpiredWhileCutOff…`, `Attend.ASourceWithNoWatermark…`, `Attend.ASourceThatOnlyABareAttendanceHeard…`, `Outage.WindowsThatItSkips…` (now with a `run`) | The same stories, in which the listing never ends. |
| `Lives.AJobThatHasDiedAlone…`, `Coordinated.ACleanShutdown…`, `Coordinated.OneThatRunsOnUnheard…`, `test_a_clean_shutdown_harms_nobody`, and the checker's rule for a gap | The same listings, with no `expired`, as the process stays on the roster. |
| Twelve tests of doubts in `new_coordinators_test.cpp`, and those of `reused_blocks_test.cpp` | `ReusedBlock.*`: five stories in four shapes, each listed for 130 windows. Five tests that reuse gives complete reports are gone with that behaviour. |
| `Coordinated.OrWhileItsCoordinatorIsCutOff` | The coordinator now dismisses the process that finished. Without that, the late vouch is listed. |
| `Coordinated.TheTableForgetsThoseThatHaveLeft` compared sizes | It checks the contents. The vouch of a killed process with no proof of exit is kept, up to 1,024. |
| `Attend.VouchesThatComeAndGo…` wanted 60 s more of partial reports | Each window that lacks a process is partial. |
| `Numbers.AWaitForAWorkerThatNobodyHasHeardOf…`, and three stories in `lives_test.cpp` and `returns_test.cpp` | They list a worker whose message was received. |
| The fault checker refused any listing of a worker that had finished | Its sources record receives from such a worker, so a listing that is marked `heard` is right. Any other is still refused. |
| The simulation's `tenancy.cpp`, and its excuses that a minute had passed or that a close had released a process | A source may leave only if it is dead, dismissed or launched anew. |
| The simulation reused blocks, and received messages that nobody sent | It does neither. An operator dismisses those that nobody can know of, 20 s after the faults end. |
| The oracle refused any listing of a failure that a later end had mended | It allows the needless listing above. |
| The oracle had no cause for a listing by messages | It allows one that is marked `heard`, if the worker lately had unrecorded events and does not run at the window's close. |
| Three expected failures pinned seeds for 1102, 1104 and 1110 | They are plain seeds now, and no evidence, as they tell other stories. `new_coordinators_test.cpp` has the scripted ones. |
| `test_upgrade.py` wanted the old run listed for 60 s | A run of 91d9e291 states its process's id, so the relaunch proves its exit sooner. |

A second reader found four of these weaker than they had to be, and they were narrowed: the checker's gap, the simulated operator, the listing by messages, and what counts as a relaunch. Random runs never reuse a block, so only scripted stories and the model cover that.
