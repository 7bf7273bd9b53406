# The last check of the fixes since 2a8abeb7

Everything ran on one 32-core virtual machine, side by side, and for a while the host took a third of its time. The testers are models.
The check led to seven more changes: [967](967-a-source-with-time-to-spare.md), [1182](1182-wills-took-the-places-of-events.md), [1111](1100-1101-outages-jumps-and-doubts.md), [1184](1184-1185-the-samplers-thread-and-a-ranks-own-checkpoint.md),
[a placeholder](1120-closed-standard-streams.md), and [two](348-mpi4py-sys-exit.md) in the MPI recorder. Only 1182 came before the later runs below. The others have had their own tests, their finders' scripts and CI, but no new tester.

## Recorded load

Testers who had written none of the code recorded clients' requests while peers and zones were killed, paused, cut off, restarted and lost power. The loads had fleets, elastic jobs, `--tolerate 2` and wrong clocks.

| at | runs | faults | reports | acknowledged events | outcome |
|---|---|---|---|---|---|
| 2611764b | 10 | 102 | 15,037 | 170M | Four runs broke rules that their author then [loosened](a-last-reading-of-changed-checks.md), and were not repeated. |
| 19fc5e1d, and one at 9a43029b | 7 | 67 | 10,820 | 50M | One early answer was an all-clear without a process that had not been heard. Four `complete` reports lacked a dismissed process, which the checker excuses. |

No acknowledged event was lost, no report was revised, and every replay gave the same bytes. Lateness was not judged, as the cores were crowded.

## Earlier releases

At 2611764b and again at 19fc5e1d, 112 of 2a8abeb7's documented commands and examples worked, and a loaded cluster of it was upgraded with nothing lost. At 2611764b so were clusters of the three earlier releases.
Each release refused an upgraded directory and harmed nothing in it. Helm, the Debian packages and old Flink and Spark jars were not part of this.

## Fault scenarios

The 31 that want a machine to themselves ran at 2611764b on twelve cores. The 123 others ran at 19fc5e1d, five at a time on six cores. All had their time limits. The soak passed, with 169 faults and 1,811 complete reports. Six failed:

| scenario | failure | afterwards |
|---|---|---|
| `one_job_too_many`, `more_connections_than_files` | Peers refused jobs for having too many connections. | Bug 1182. Both pass unchanged with its fix. |
| `cold_start_of_many_processes` | Reports were 100 s late. I had started other runs on its cores by mistake, and the load was 369. | Unchanged, it passed once on four cores of its own, where it starts a third as many processes. It has not passed on twelve. |
| `cost_to_the_job` | On a shared core the job made too few events to fill its buffer. | Unchanged, it passed once on cores of its own. |
| `every_ledger_older_than_the_reports` | It demanded that peers refuse an old ledger, which since 9c429509 they bring forward. | It was replaced by two that demand that no report is lost or revised. A second reader accepts them, but notes that nothing asserts the peer's warning. |
| `member_removed_while_another_is_down` | It removed a peer at the instant of its death, which is refused. | 2a8abeb7 refuses that too. It now repeats the order for up to 20 s, and passes. A second reader had it accept no other refusal. |

After all peers had been dead for a minute, up to two reports were partial and their events refused. With repeated kills in a backlog, 19 of 24 were. The reports said so, and the scenarios allow it.

## The testers' scripts

All 217 ran at 2611764b, and again at 19fc5e1d or 9a43029b, most on two cores each where they ask for three. The controls were not part of those runs.

| script | first run | second run |
|---|---|---|
| `answers/elastic_job_without_its_sink_is_fine` | It advised restarting a healthy source that a crowded host had slowed, in 30 reports. | It passed, but only because the host was quieter. That is bug 967. |
| `upkeep/restart_lets_small_peer_erase_history` | It showed its bug. | The same. |
| `fleet/summaries_outgrow_memory` | It proved nothing, as it could not make enough reports in its time. A peer took 193 MB of 256. | The same, with 207 MB. |
| `engines/dask_steady_loop_pages` | It proved nothing, twice, as its job really fell behind. | It passed. |
| `engines/torch_metrics_on_rank_0_move_machine` | It asked for three cores, and passed with them. | It passed. |
| `connectors/mpi_singletons_share_a_job` | It needs Open MPI 5. | The same. |
| The ten that no longer fitted 2a8abeb7 | Four say that their bug shows, and six prove nothing. | The same. |

The second of these exports windows from the middle of the history after eight restarts. I ran it for longer with and without the restarts. The large peers kept 84 to 92 s without them and 84 to 90 s with them, so the budget retires those windows, and not a restart.
Whether it does so before the script ends depends on how long the restarts take. Its twin in `records/` passes.

## Seeds

8,750 fresh seeds ran over eighteen modes, against the 100,000 that were wanted. A seed takes 2 to 20 s here. 3,430 of them ran at 19fc5e1d, and the rest before. Thirty failed.

| mode | failed | cause |
|---|---|---|
| `--stalled` | 14 of 300 | Bug 944. None has failed since its fix. |
| `--fleet --overload` | 7 of 300 | No complete report came in time after the overload, as in 943. Five were run on 2611764b too, and fail there. In 1421200009 a source delivered nothing for 100 s, which was not traced. |
| `--elastic` | 4 of 1,240 | Two were the oracle's mistake (1103), and one is 1104. In 1420200122 a job shed with no overload, which was not traced. |
| `--fleet --chores` | 3 of 280 | A returning peer lacked a report that it had not retired. In 1401600074 that was published 16 ms before the peer died, and was older than the reports' age limit when it returned. So the oracle is probably wrong, but that was not shown. |
| `--overload` | 1 of 300 | Bug 1102. |
| `--upkeep` | 1 of 300 | Bug 1183: in 1420400106 one peer's disk fills while a second store is nearly full, and the floor rises by eleven windows, which leaves a third store under half full. It fails at 2611764b too. No fix was tried. |

## Not run

The twenty healthy minutes of Flink, Spark, PyTorch and Dask were not run, nor the mutants of the simulation. No GPU could be had. [What the fixes cost](what-the-fixes-since-2a8abeb7-cost.md) was measured on another machine.

## After CI had refused that work

CI failed three tests. Two were faults of the judge ([1190](1190-a-straggler-that-leaves-its-tasks.md), [1200](1200-slow-wake-ups-were-a-slow-dependency.md)), and one was a test's set-up ([1220](1220-an-old-store-with-no-hole.md)). Our own next run showed [1224](1224-a-fork-caught-the-sanitizers-allocator.md) and [1225](1225-recovery-read-the-logs-unused-part.md).
The Spark demo then found its straggler in 16 of 16 runs, two at a time on eight cores, within 4.2 s.

New testers (models) found the bugs from 1191 to 1198, and from 1240 to 1264 all but 1243. The fixes of 1191, 1194 and 1200 each needed further fixes, which only their testers showed.
Eight more record checks lost none of 145 million acknowledged events, and saw no revised report. Two of them exited with 1 for workers that were listed though whole: one on overloaded cores, and one that looks like the checker's mistake. Neither was traced.
Eight upgrades, from all four releases, lost nothing.

The scripts, the fault scenarios and the simulation's long runs above were not repeated after these fixes. The script of 1264 has not run to its end on the fixed code. That of 1200's short breaks could not measure its harm on the busy machine, though all its jobs now had findings.
