# An independent check of placement, fleets, early answers and shedding

Zones, a tolerance of two, ranges, fleets, early answers, keys and shedding were built side by side. The question was whether the promises still hold on real processes when they are combined.
The check was made without a hand in that code, on commits from 510a65f7 to 8220fa41.

## What is promised, and how it was checked

Three to seven peers ran, in nearly all runs with TLS and each with a network namespace and an ext4 image of its own, so a power cut drops unsynced writes. One job was recorded and judged by `tests/faults`.
Beside it `fleet_load` played up to 150 jobs in waves, so that the cluster crossed 32 jobs in both directions. Three threads read random jobs from random peers throughout.

| promise | check | result |
|---|---|---|
| An acknowledged event is in its report | Each job's acknowledged total against its reports on every peer; for the recorded job, by window and worker | held, but for find 1 |
| No false `complete` | A complete report counts exactly what was recorded | held |
| Reports are final, ordered and the same everywhere | Every answer against the first seen; `previous` links; no peer goes back or has a hole | held |
| What `status` says it survives, it survives | Lose a peer whenever it says so | **find 1** |
| Any peer answers for any job | Eight commands at every peer; `why` just after a keeper is paused or cut off | **find 3** |
| A replay gives the same bytes | Exports through random peers, and every pin | held |
| Incidents and pins outlive moves | The same on all peers; no pin once seen is gone | held |
| An early answer that lacks somebody is no all-clear | 143 such answers, with an elastic job and a process 3 s late in the mix | held |
| A cluster that keeps up does not shed | A heavy job through a kill, a pause, a cut and a 12 s pause of all | held in 4 runs |
| A shed window counts what was acknowledged, replays, and is no all-clear | Throttled links and a wiped peer; 98 shed windows | held |
| What 5d27c27 stored opens whole | 36 jobs' reports, events, incidents and pins, after power cuts, the upgrade, becoming a fleet, two wipes and a drain | equal in 2 runs of 3; see below |
| A key's text stays in the process | Disks, logs, reports and exports under five settings, with `plain` as the control | held |

The faults were kills, pauses, one-way and two-way cuts, empty and old disks, and power cuts of a peer, a pair, a zone or all; full, failing, hung and corrupted disks; and peers that were added, drained, removed, given up or given zones.
There were 34 runs, with 75,000 distinct reports, 346M acknowledged events and 32,000 replayed reports. Five of them were on the last commit: zones with a split job, growth and drains, repair, and two upgrades.
Of 2,980 fresh seeds from 110000000 on, in all twelve modes, six failed (finds 5 to 8).

## Finds

| # | what | state |
|---|---|---|
| 1 | A dead peer stayed its groups' keeper, and `status` did not count keepers. Seven peers lost four, each loss announced as survivable, and 4 of 100 jobs had no reports on any disk. | Fixed in b18cd532, and the same run passes. |
| 2 | One peer repairs all jobs' windows. On an idle cluster, 6,000 job-seconds took 16 s, which would be hours for a large fleet. | Eased in bc4f240b: 9 s, in one run each. A wiped disk still costs time in proportion to its windows. |
| 3 | A relay waited 6 s for a keeper that was cut off, so `why` at a healthy peer failed for 7 of 16 jobs. | Fixed in e3091b23: none of 16 fails. |
| 4 | The manual's way to restore backups taken one at a time deletes `reports`, in a fleet perhaps on all of a group's keepers. Found by reading, and not run. | The manual warns. Nothing prevents it. |
| 5 | `--elastic 110001044`: a late watermark stated two vouches for one block, and a window before both listed its worker. | Fixed in baa24027, with a scripted test. |
| 6 | `--fleet --upkeep 110001020`, 110002042 and 110002086: a peer that kept no running job did not notice its hung disk. It wrote no reports. | The check was wrong, and is narrowed in 8220fa41. |
| 7 | `--fleet 110004051` at 8220fa41: with one slow disk, a grouped job's analysis took 3.7 s, and no other peer published in its place. The report came after 3.98 s, where 3 s are allowed. | Open. |
| 8 | `--fleet --placed-upkeep 110001063` at bc4f240b: a job whose last report had no body in the ledger was not forgotten. | The janitor had meanwhile come to count such a report. It shows that a last report is not always whole in the ledger, as when the goodbye is late. |
| 9 | The eight seeds from `--fleet --placed-upkeep 110000000` at 510a65f7 had not ended after 13 minutes of CPU, at 1.9 GB, and were stopped. They are not in the count above. | Not explained. All eight pass at 8220fa41, where they may be other runs. |

## Failed runs that were not finds, and wrong guesses

- Two runs gave up waiting for a wiped peer while three or four clusters shared six cores, and in one a split job fell 84 s behind. Their records were right.
- One run was judged without telling the checker that peers had been given up.
- One upgrade differed for two of 36 jobs. Its logs show that the old cluster was still behind when the reference was read, and that wider pins were made later. That explains the pins. It probably explains one job's reports and events too, but the bytes were not kept. A run that read the reference twice, to see that it stood still, was equal.
- After a power cut of all peers, two windows of every job were partial. That is the documented cost of holders that restart together, and none of those events had been acknowledged.
- Stopping all peers for 98 ms in every 100 did not make a light load shed. Throttled links did.

## Not checked

Loads were small, on a busy machine, so nothing here speaks for latency or for thousands of jobs. The largest split job had 140 workers. Stacks, the engines' adapters, the page, and the shedding of a job that is known to be split were not exercised.
