# Another reading of changed tests

A model that wrote none of the changes read every changed or removed line of `tests`, `bench` and `scripts/simulate-mutants` from 748082e6 to 7b58647b. It ran only the two tests that it tightened, and two traces.

## Tightened

| test | what it let through | now |
|---|---|---|
| The restore in `simulate --chores` | Every restored ledger was marked, so no random run restored from disk images. | Half are marked. Seeds 1 to 65 pass, and 1 to 32 with `--fleet`. |
| `test_a_follower_outlasts_an_outage_before_the_first_job` | A follower that gives up after a few seconds. | The outage lasts 8 s, as in the script, not 1. It passes on 748082e6's program. |

Nobody else has checked these two edits.

## Looser, and tightened later

Another model, which wrote none of the first changes, tightened these.

| test | what it let through | now |
|---|---|---|
| `Usual.AHarmThatLengthensTheStepsOutlastsARestart` | It no longer had a job of one stage. One whose records and steps both grow fivefold has only larger batches, so the old case would contradict `Batches.LargerOnes*`. | It also has two such jobs, whose steps grow fivefold with the same records and with twice as many. |
| `check-exports` | The library may export `raise` and `kill`, and so take libc's place in a program that links it. | The fix of 465 needs both. `OwnSignals.*` demands the same results, `errno` and pending signals as from libc's. |
| `Tenancy::is_plainly_meant` | After a close it let a vouch be in doubt for 60 s, where the product takes 20. That also excused more early expiries. | It allows 20 s. |
| The check after a simulated restore | The first report that is owed was read from the restarted peers, so all of them could drop their oldest at start. A nearly full peer could drop any number. | It is read before each backup. A job may not vanish, and a nearly full peer keeps its backup's reports until the ledger says that it retired them. |
| The census of deleted reports | It did not notice a job whose reports all vanish. | It does, unless the peer has set an unreadable file aside. Two of 60 seeds do that, and Healthy then demands the reports back. A peer's last report may still go once it is too old to keep, which is fair. |
| `upgrade_faults.py` | The span that may be late or partial had no limit, and every lost disk fell inside it. An entry marked `replaced` was excused in every window, though the relaunch has the same worker numbers. | The span, and any report's delay, is at most 30 s. Two scenarios lose a second disk after it. A `replaced` entry is excused only after the relaunch, and if the report counts all that the worker sent. |

## As strict or stricter

- **Stricter:** the former expected failures of 321, 343, 348, 364, 406, 515, 822, a raised SIGTERM and a sudden fall in input; the proofreading in `report_bytes`; replays from bundles; `may_be_meant`; `Overload::end`; the check for needless shedding; `RefuseAnotherHistory*`; `Stopping.*`; and PySpark's exit.
- **Another demand, as exact:** `Attend.AVouchIsOwedAgain*` demands a listing in place of a complete report. `test_backups.py` compares the whole history, but no longer copies peers while a job is open or starts all of them at once.
- **The same:** the control that restores every member, the pins' model, `on_demand`, `KnownReadErrors`, `AJudgeThatFails*`, the mutants, the grammar's old seeds, and the renamed expected failures. The old seed of 331 is now an ordinary test.
- **2ca898de's `test_fleet.py`** is stricter, as it compares each window and not their sum.

## The [ten scripts](360-scenarios-and-scripts-that-failed.md)

| script | its test |
|---|---|
| `replaced_run_never_returns`, `damage_in_forgotten_job`, `documented_firewall`, `follower_quits_before_first_job` | As strict, the last since this reading. |
| `slow_reconnect_loses_backlog`, `kb9_quick_restarts` | They were matched wrongly: one test had no restart, and the other allows any listing. The table now names closer ones. |
| `cut_off_peer_pages_lag` | Narrower. It sets `ready` itself, so nothing in it cuts a peer off or evaluates the alert. |
| `one_give_up_loses_forgotten_jobs` | Narrower. It demands that the emptied peer waits, but not that it gets the reports. `forgotten_job_outlives_every_disk` demands that, with no give-up. |
| `damaged_ledger_database` | Narrower. It compares the ledger's contents, and not the reports of acknowledged events. |
| `campaign` | Narrower. `soak` has a steady load, and the other test only pauses and kills peers, so neither has restarting jobs beside lost disks or cut links. |

## Two traces' truths

Neither is fair in calling every window healthy, yet neither job gets the right answer. Both truths were left as they are.

- **`lammps-slow-core`.** In the eight false alarms the job has 43,000 to 47,000 events a second, against about 55,000, so `slower` is right. The truth already accepts a slow worker. The leads name a stage, and only then rank 0, so they are misses of kind.
- **`spark-succeeds-after-a-retried-task`.** In the two false alarms throughput is 71 and 77%, so `slower` is right. But both slots waited for a core alike (214 and 215 ms in the first), and the lead names only one. With 11 windows, two leads fail the trace.
