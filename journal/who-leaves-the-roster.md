# Four paths around the rule for `complete`

This follows [the rule](one-rule-for-complete.md) and [relaunches](relaunches.md). Testers found that the rule was right, and that four paths went around it (1820 to 1823). Where a true `complete` and a quick recovery conflict, the report now stays partial, and `holdup why` says what would end that.

## The count of messages

A worker with no events is listed once more messages have come from it than it sent. The count was generous across every gap, and nothing but a surplus lowered it (1820).

| option | why not |
|---|---|
| Compare each link's numbers with the ended life's | It needs state for every link, which a job of 16,384 workers cannot carry in its reports. A successor may also count from 0 again, and then looks like a backlog. |
| Look up the send of each late message | Look-ups reach 10 s back, and a container often takes longer to restart. Every silent worker would cost the deepest rounds in every window. |
| Let the count expire after a fixed time | The tester's drops came 25 s before the restart, and an existing test has a true message 25 s after its sender's end. |
| Only stop counting lost events | It mends the script. But messages that were lost, or that a receiver dropped, leave the same credit: 8 of the 14 new cases have no drops at the sender. |
| **Err on the low side across a gap, and check the count against the measured delays** | Chosen. |

A count that is too low heals whenever the queue empties, and can only list a worker needlessly. One that is too high never heals. So the matching, which already finds the sends of a sample of receives, now says for each sender how long its messages took, and how many were sent before the window. If all came within a second for three windows, whatever else the count holds was lost. After a gap one such window is enough. A sender of which nothing is heard keeps its count for a minute.

Where only a sample was matched, the sends of the last slices stay in the count. Without that, the last messages of a busy worker in a large job would have listed it as it ended.

**Wrong guess:** that a receiver with no events has a gap. `Numbers.AMessageIsTracedToASenderThatLeft*` has a receiver that had yet to begin. Messages to such a worker stay in the count, up to one window's, as before.

## Which launch is the later

Any silent launch that was not analysed counted as relaunched (1821).

| option | why not |
|---|---|
| Order launches by when the cluster first heard them | An old launch that had been cut off would then pass for the newer. |
| Order them by their youngest process | An elastic launch that turns its processes over would always be the newer. |
| Only the analysed launch takes members off | A crash loop beside an old launch would grow the table with every launch. |
| **Order them by their beginning, or by the last time that a process began alone** | Chosen. The later one must have the job or still be heard, so a stray that came and went takes nobody off. |

A launch's beginning was also renewed when one of its absent processes came back, which could make the older launch the younger. It no longer is.

For 1404, the choice was to drop the inference that a job with no `run` is launched anew. Every such job that is killed and relaunched with new numbers would then need an operator. The inference stays for the members that fell silent together, and not for one that another outlasted by two windows. One window is what processes that die together can differ by.

## Early answers

See [1822](bugs/1822-1634-early-all-clear-lacks-a-process.md).

## Two regressions that are the rule at work (1826)

Two scripts passed at 91d9e291 and fail now. Both still fail, because to pass them would break the rule.

**`ended_workers_silent_after_long_cut.py`** has nothing to do with its cut. Its control fails too, and the finished worker is listed from the window of its end, before the cut begins. The script's worker 0 goes on recording a receive from worker 3 every 10 ms after that has ended. Those are the very events of 1820, so the listing is right. `Pair.AFinishedWorkerStaysFinishedWhenItsRunComesBack` has the story without them.

**`finished_after_coordinator_restart_accused.py`** has a new coordinator vouch again for a running process, as 0.5.0 asked, where 0.6.0 asks for `holdup_adopt`. Up to the process's goodbye, the cluster hears exactly what it hears in `new_coordinator_hides_a_process.py`, where the second vouch is for a process that is cut off. That process could run on after the first one's goodbye, so the block must stay listed until it is dismissed. One thing was wrong: after the goodbye the block could turn from `replaced` to `silent`, which a verdict may accuse. It now stays `replaced`.

## A successor that no event shows (1301, 1630)

This stays open, and `Roster.ASuccessorThatNeverReachesTheCluster*` is its expected failure. Take two runs. In one, a process ends cleanly and stays away. In the other it has a successor that never reaches the cluster and sends nothing. The cluster gets the same statements in both, and the other workers' events can be the same too: they may send into a queue that nobody reads, and a group may lose a member. So any rule that lists the successor also lists the worker that has finished, in every report of the first run, for good. The manual promises that it does not.

Only somebody else's word can tell the runs apart. A coordinator's vouch is that word, so Spark and Dask do not have the bug, and neither has a relaunch with a new `run`, whose workers are listed until they start. That covers MPI and torchrun. Flink's successors are still exposed if they only receive, as is a PyTorch rank that replaces one that exited cleanly while the others survive. A group's size in `holdup_wait_group` would cover that rank, but it is a new call and a new segment format, and was not built.

## The simulation

It had passed all of these. Its processes were seldom cut off for over a minute, and its oracle did not look at messages, and excused any launch that had lost the job.

`--successors` now cuts processes off for the rest of a run of over 75 s: the successor of one that had dropped events, a launch beside an older one, a member of a job that restarts without it, and the members of a job that another process joins meanwhile. On 0.6.0's rules, 6 of its first 30 seeds failed for 1821.

| the oracle excused | it now excuses |
|---|---|
| any `complete` report beside the messages of an unrecorded life | as many messages as that worker's last recorded seconds left unreceived, and two more |
| the leaving of any process whose launch had lost the job | that of one whose launch a later one has followed |
| the leaving of any silent process of a job with no `run`, once another began alone | not one that the job had gone on without |
| a relaunch once any coordinator had spoken (`may_coordinate`) | one by a coordinator that registered after a process began alone, in the windows of its watermarks |
| a missing `terminated` if the process ever exited, which all have by a run's end (`may_have_exited`) | only if it had exited by the seal |

### What the mutants showed

| mutant | result |
|---|---|
| A coordinator that comes back supersedes the members that have not | Seeds 11 and 20 of the first 30 of `--successors` fail. With the old `may_coordinate`, all 30 pass. |
| A worker's failure outranks its process's later stop | Some hundreds of `--elastic` seeds were started, and none had failed when the time ran out. So **the narrower `may_have_exited` has no mutant yet.** |
| A restart forgets a member that was left behind (1404) | The first 30 seeds of `--successors` pass. It needs an elastic job with no `run` and no coordinator, which few seeds draw, so scripted tests hold it. |
| Lost events count as sends (1820) | The first 30 seeds pass, probably because the check against the delays then forgets that credit. The whole of the old count was not put back, so **the simulation has not been seen to show 1820.** Nor was it run for 1822. |

Fresh seeds from 7200000 on, on builds with all the fixes above: 600 `--elastic`, 450 `--reused`, 150 `--lives`, 180 `--successors` and 60 `--fleet --elastic`. None failed. The goal of 20,000 was not run.
