# Elastic jobs and their coordinators

**Problem.** A job declared its workers as it opened. Declaring 16 and running four made every report partial, so nothing that autoscales could be watched. Dropping the declaration is easy. But the declaration was
also what let a window be sealed at once: with it gone, some process could always be about to turn up, and every report waits 6 s. And an engine that scales down kills its executors, which looks like a crash.

**Choice.** The process that hands out work states which processes there are, and why each has gone. [The manual](../src/assembler/README.md#elastic-jobs-and-coordinators) has the rules.

## Options

Only the choices were built. The others fell to argument.

| question | choice | why not the others |
|---|---|---|
| What does a coordinator name? | A block of worker numbers for each process. | Sources' ids, as first designed, would have to travel from each executor to the driver, and a process that has not opened the library has none. Single workers would make an executor open all its slots, and the scheduler know when each rests. |
| Is a vouch enough to hurry? | No. `coordinate` is a call of its own. | A restarted scheduler would hurry windows after its first vouch and before its last. A driver with no executors could never hurry. |
| What if a source is not vouched for? | Windows wait. | Trusting the coordinator is faster, but such a source proves that it does not know the job. |
| How does late news reach a waiting window? | The poll carries what the next seven windows' statements say. | A notice that is filed like a hello needs a fourth kind of statement, and a synced write under each open window. Without either, every scale-up that crosses a second's edge costs 6 s and a partial report, and every kill that is told a second late reads as a crash. |
| How long is a dismissed process waited for? | 1 s, once. | With none, a process that is leaving in good order races the coordinator's watermark. With 6 s, a lost executor is named too late. |
| For how long is a lost one listed? | Until 5 s after the dismissal. | One report is easily missed by someone who polls. A minute of partial reports would hide other faults. We did not measure other lengths. |
| What if a block is reused? | The library stops claiming to coordinate for 60 s. | Binding each vouch to a source's id is exact only while callbacks are in order, and lists a process for good if it is dismissed and then vouched for again. |
| What does a coordinator's clean close do? | It dismisses everyone as stopped. | Engines kill their executors after the driver has gone, so every adapter would have to do that itself. |
| When is a life forgotten? | By its source 6 s after an acknowledged watermark, and by the table once no source states it. | If the table forgot by time alone, a process that repeats an old failure would list a worker that its successor had finished. |

Hindsight is sound here and [not in a job of fixed size](late-starters.md), because a block has one process. So that process's "I began later" speaks for the whole block.

## Measurements

Three real peers and Python processes on loopback, on a shared machine. Each was run once.

| window | its report came after | listed |
|---|---|---|
| the job's first, and its last | 6.2 s | |
| steady, with a process joining, or with a peer killed | 0.04 to 0.09 s | nobody |
| an executor gets SIGTERM | 0.08 s | `terminated` |
| one gets SIGKILL, and is dismissed as stopped 0.3 s later | 1.1 s | `terminated` |
| one gets SIGKILL, and is dismissed as lost | 1.1 s, then under 0.2 s | `silent`, in six reports |

One process opened 500 new worker numbers a second for 250 s. Its memory reached 26 MB after two minutes and stayed there, all 125,000 events were acknowledged, and the reports that we sampled took 0.1 to 0.3 s.
A job of 16,000 idle workers in one process was reported whole for ten windows, but over 20 s late on the cores that it shared with its peers. We did not compare a job of fixed size.

Taking out any of 31 rules makes something fail: one of the first 60 seeds for 15, and a scripted test for the rest. 1,800 seeds passed before the last two faults below were mended, and 302 after.

## Wrong guesses

- **"Any holder of a window can add hindsight to what it has."** Only three peers have a window's statements, and with more than three peers others have the next windows'. Those said nothing, so a scale-up
  waited 3 s and could list a process for no cause. The scripted stories all had three peers. Three of the first 1,600 seeds showed it.
- **"A goodbye settles a vouch."** A job is launched again with the same numbers, and an old executor says goodbye in the window of the new vouch. The new executor could then stay unheard under `complete` reports.
  We found that by reading. The oracle had not, as it excuses any block that two processes have used, so a scripted story keeps it.
- **A stopped process first expired after a whole silent window.** That made two partial reports for each kill, and ended a clean shutdown with a report that had no events.

## What remains

- A job that has no process at all for a few seconds closes, and its next process begins a generation.
- While an earlier user of a block is still running, it answers for a later one that is unheard, unless the same coordinator vouched for both within 60 s.
- With more than about 20 peers, a window's holders may not include those of the next windows' statements. Hindsight then comes later or not at all, which we did not run.

## Two finds of the independent check

**A false `complete`.** A vouched process worked unheard and was dismissed, and its block was vouched for again. Its successor's hello then passed for a late start of the first,
so the windows that still waited were sealed as complete. The oracle excused every block that two processes had used.

Ignoring a newcomer once a later vouch is known would not do, because the hello arrives before the coordinator's watermark. So a newcomer now counts only once that watermark shows the old vouch.
That delays a window that waits for a joining process by up to a second more: the two scripted cases went from 1.65 to 2.15 s and from under 0.5 to under 1.5 s.
The window in which the block changes hands lists it too, if the old vouch still stood and was unanswered. Listing it for every unanswered old vouch failed 19 of 200 seeds with needless listings.

**A false `restarting`.** A process that was told to stop lost its `terminated` if its successor opened the same numbers in that window, since only the latest life was read.

## Seeds that fail

Of the first 3,300 fresh seeds of `simulate --elastic`, from 90000000, six fail. None has been diagnosed.

| seeds | the oracle's complaint |
|---|---|
| 90000201 | A vouched worker never started, and a partial report does not list it. Its launch had expired and come back. It failed before the two fixes above too. |
| 90000290, 90002481, 90002550 | A worker is listed for no cause. |
| 90000897, 90001808 | One failure made a report partial. Both passed before the two fixes. |
