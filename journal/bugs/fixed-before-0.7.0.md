# The bugs that were fixed before 0.7.0

This is the list as it stood at 0.6.0, and is no longer kept up. Where it says "open", it speaks of that release. **Only [the table](README.md) says what is open now.**

Bugs from 1301 on were found by testers in 91d9e291, which is 0.5.0. Bugs 401 to 628 were found by testers in 2a8abeb7, and 301 to 365 were collected from its records. Bugs 201 to 249 were found by testers in 5d27c27. Bugs 101 to 193 were found by testers in 5e0184b, and 1 to 76 were collected from its journal, manual and tests. Each file in this folder tells of the bugs in its name, or of later finds.
The testers are models. [The known issues of 0.5.0](known-issues-of-0.5.0.md) name the expected failure of each older open bug.

## The bugs of 91d9e291

**301, 305, 822.** A restore from disk images was not told from a power cut. Fixed by [an explicit command](../restoring.md), with `CopiesInTurn.LoseNothingSilentlyIfNobodySaysThatTheyWereRestored`, `Recovery.OfFiveADiskImageFromTheMomentOfAPromotionNeedsAnOperatorsWord` and `test_backups.py`.

**309, 1105.** A new coordinator hid a process, and so did a close after which all fell silent. [Fixed](../one-rule-for-complete.md), with `ReusedBlock.*` and `Coordinated.OrOneThatFellSilentWithAllTheOthers`.

**331, 332, 334, 224.** Noisy hosts drew advice to restart. [Fixed](../needless-pages.md), with `accuracy_331_a_deep_spell`, `accuracy_331_after_one_recovery` and `Causes.NorIsOneThatWaitsLonger*`. A host that really slows the job is still confirmed, which is true. That it can be named ahead of a slow stage (`accuracy_open_334_*`) is part 2.

**343, 1028.** Small or gradual losses became the baseline. [Fixed](../all-clears-and-doubts.md), with `Drift.*` and `NoBacklog.NorIsOneThatSlowsOverFarLonger`. A loss that nothing accounts for is told, and does not page.

**344.** Its lost sinks were fixed as 1195, and its cut by `test_a_cut_that_idles_half_of_a_stage_gets_no_all_clear`. [The events cannot tell](../all-clears-and-doubts.md) a slow fetch with no backlog or timestamps from less input. From a third on that is `unknown`, and below that the all-clear gives the fall and says that a slow fetch would not show. A stop under high availability has not been run; it would page, and is no all-clear.

**348, 1242.** A failed mpi4py rank or PySpark program seemed to end cleanly. [Fixed](../all-clears-and-doubts.md) for mpi4py, with the cases `status` and `message` of `test_a_rank_that_raises_*`, and `test_a_rank_that_finalizes_amid_an_exception_*`. For PySpark, a late failure or an old kernel needs `holdup run`, as in 1064 (`test_the_launcher_tells_of_a_python_program_*`).

**924, 1015, 1198, 1262.** Drains did not end. Fixed, as [the peers that stay decide](../drains.md). Their expected failures in `UnsoundDisks` and `PinOnADiskThatHangs` now pass.

**960, 963.** A stream got all-clears beside a millisecond more of latency, or beside pauses that no path meets. The all-clear [no longer claims](../all-clears-and-doubts.md) a latency that was not measured, and gives any marked rise (`Doubts.AnAllClear*`). Neither culprit is named, which is left to part 2, with `accuracy_open_960_*` and `accuracy_open_963_*`.

**1002.** A Flink service that hung from a TaskManager's first request got all-clears. [Fixed](../all-clears-and-doubts.md) by a new measurement, with `Doubts.RequestsThatHaveNeverBeenAnswered*` and `test_the_wait_for_a_task_managers_first_answer_*`.

**1027.** Accumulated gradients paged. The events cannot tell them from repeated work unless outputs count records, and [the report now says so and does not page](../needless-pages.md), with `Batches.ThoseThatGrowByVeryManyRuns*`.

**1067.** More than a slice's stated limit could be acknowledged. Fixed, by [stating the limit that holds](1067-a-slices-limit-is-each-holders.md). `SliceLimit.*` reaches it.

**1102, 1104, 1110, 1112.** Vouches were listed without need. [Fixed](../one-rule-for-complete.md), as the matching and the doubts are gone. `Coordinated.AFailoverCostsOnlyTheWindowsInWhichTheCoordinatorIsMissing` and `Attend.AVouchThatAClocksJumpHasMovedIsNotOwedAgain` check it.

**1121.** Dask keys that name a tenant hid a slowdown. [Fixed](../all-clears-and-doubts.md), with `test_tasks_whose_keys_name_a_tenant_share_an_operator`.

**1161.** The cluster was Healthy beside pins with one copy. Fixed, as [a pin is kept twice or not at all](../pins-twice-or-not-at-all.md), with `Overfull.*` and `FullShelf.StatusCountsThePinsThatNoOtherQuotaHasRoomFor`.

**1183.** A full disk shortened a third peer's history. [Fixed](1183-a-full-disk-seconded-the-floor.md), with `sim_upkeep_1420400106` and `Rooms.AFullDiskSecondsNothingThatLargerPeersCouldHold`.

**1185.** One rank's unmarked saves paged, and an evaluation under FSDP was not marked. [Fixed](../needless-pages.md), with `Interlude.ARanksOwnCheckpointIsAHabit*` and `test_an_evaluation_under_fsdp_is_planned_work`.

**1264.** A step in the peers' dates hid a successor's failure. [Fixed](../one-rule-for-complete.md), with `Roster.AnEndDoesNotHideALaterFailureWhateverTheClocksSay`.

**1301.** A process restarts cleanly and its successor cannot reach the cluster. Every later report is `complete`. [Fixed](../one-rule-for-complete.md), with `Unrecorded.*`, for a successor that sends messages. No event can show one that only receives or enters collectives. Those reports [say what they cannot tell](../relaunches.md#a-successor-that-no-event-shows), with `EndedMember.*`, and still have `complete`.

**1302.** An elastic job with no coordinator forgets a cut-off process after 60 s, and then gives `complete` all-clears. [Fixed](../one-rule-for-complete.md), with `Roster.AnElasticProcessThatIsCutOffIsListedUntilItIsHeard`, and [where another launch passes meanwhile](../relaunches.md), with `PassingLaunch.*`. The fix costs one kind of relaunch partial reports until `holdup dismiss`, which the known issues give.

**1303.** Ctrl-C, SIGHUP, a container's stop, and a clean exit during a restart of the peers paged as crashes. [Fixed](../how-a-process-ends.md), with 465, 1193 and the `sigwait` forms of 1064 and 1242, by `test_run.py`, `test_engine_endings.py` and `Outage.AHelloThatComesAfterItsSourcesStopRevivesNothing`. A failure after a job's close is known only under `holdup run`.

**1191.** The search of stacks for `exit` could crash a job, or ignore `holdup_end`. Fixed by deleting it, with `Program.AnEndCountsWhateverTheStackHolds`.

**1350.** A Flink job of independent pipelines that loses a TaskManager for good has the health `unknown`, and only warns. 0.5.0 does the same. [Fixed](../all-clears-and-doubts.md), with `Doubts.AJobThatHasLostSomeOfItsIndependentPipelinesIsHarmed`.

**1304.** After an upgrade or a change of token, healthy jobs are reported as crashed, and page. [Fixed](../how-a-process-ends.md), with `test_a_job_that_the_cluster_refuses_does_not_page_and_why_says_so`. A job now also [follows a change of token](../credentials.md).

**1305.** Two unrelated programs with the same default name displace each other, and a straggler goes unnamed. [Fixed](../default-names.md), with `DefaultNames.*` and `test_default_names.py`.

**1306.** On the page, a killed job "has just begun", its old green verdict returns as live, and a relaunched job reads as crashed. The first two are fixed: the windows after a silent job is closed were taken for a new launch's, and the page allowed an old report four windows of lag after a delay. The third is [fixed](../the-present-first.md) too, with `EarlyRelaunch.*`: the early answer of a relaunch waited while the silent windows before it waited out the grace.

**1310.** A healthy Flink job with asynchronous I/O is called a slow network whenever it is flat out. [Fixed](../where-the-harm-is.md). `user-pay-warm-up-*` no longer blames the network, but still fails on unconfirmed leads.

**1311.** A healthy job that starts with a backlog pages as `starved`. [Fixed](../demand-and-capacity.md) where the sources tell a backlog or event times, and [where they do not](../needless-pages.md), with `Flow.NorIsThatOnABacklogWhichIsNotTold` and `Flow.AfterLongAtFullSpeed*`. After a long untold backlog the verdict is `unknown`, which is part 2.

**1312.** A job that is speeding up is given a tenth of its usual throughput, and an absurd gain from more workers. [Fixed](../demand-and-capacity.md).

**1313.** A restart of a healthy machine is advised while a job catches up, or after the fault has ended. [Fixed](../demand-and-capacity.md) for catching up, and [from the second window after a fault](../wrong-culprits.md#signs-that-have-gone-1313-340), with 340, by `Machines.NoRestartIsAdvisedForACauseThatItsSignsNoLongerShow` and `accuracy_340_a_finding_that_outlasts_its_fault_says_so`.

**1314.** The verdict hops among workers that share a disk, a process or a host. [Fixed](../where-the-harm-is.md) for the four traces. A drill on a stalling RocksDB still has short leads.

**1315.** More input is taken for a fault, and pages, though the job keeps up. [Fixed](../demand-and-capacity.md).

**1316.** A window is judged alone though the step is longer, which gives false pages and false all-clears. [Fixed](../demand-and-capacity.md) from a job's second output on.

**1317.** The verdict is `unexplained` beside one stage that has the whole path. [Fixed](../where-the-harm-is.md).

**1318.** A stage with too few tasks gets an all-clear, or advice to add workers, while most slots idle. [Fixed](../where-the-harm-is.md).

**1319.** All-clears while checkpoints fail, while an executor has been throttled from the start, and while input comes ever later. The checkpoints are [fixed](../flink-measures.md), and so is [the executor](../where-the-harm-is.md), from its first task on, and [the late input](../demand-and-capacity.md).

**1320.** One host's slow network card is put down to the whole network, or to other hosts. [Fixed](../tcp-between-hosts.md) for TCP, by a new measurement. Over RDMA it is a lead that says what was not measured.

**1321.** Cache misses are called a slow executor. A Databricks log is refused. An idle GPU is counted as work. [Fixed](../where-the-harm-is.md).

**1322.** Flink's waits in delta joins, keyed asynchronous look-ups and asynchronous state are recorded as work. Fixed: [what the Flink agent did not measure](../flink-measures.md).

**967, 1003, 1122 and 1195 to 1197** are [fixed](../demand-and-capacity.md#smaller-bugs) in their scripted tests. Their scripts on real processes have not been run again.

**A fast start.** A stream that was much faster in its first seconds paged. The events cannot tell that from a fault, and [the report now says so and does not page](../needless-pages.md), with `FirstSeconds.*`.

**1323.** An elastic job that has just grown is "losing 0%" at 74% of its throughput. [Fixed](../demand-and-capacity.md).

**1330.** After an outage the present waits behind the backlog, for up to several minutes. [The present now comes first](../the-present-first.md) where there is capacity to spare, with `EarlyAfterOutage.*` and `simulate --outage`. Open until an answer within 5 s of an outage of 240 s has been shown on real processes.

**1331.** Too many jobs collapse a cluster, and every job suffers. Fixed: jobs are [admitted by measured CPU](../admission.md). `tests/peer/admission_test.cpp` fails without it.

**1332.** A job of 16,384 workers has partial reports and undelivered events when a peer is killed. Open.

**1333.** When all of 16,384 ranks meet in each collective, one window's walk takes 2 to 20 s. Fixed: [the survey finds the last entry](../last-entries.md).

**1334.** A restarted ledger member read etcd in quadratic time. [Fixed](1334-reading-etcd-in-sections.md), with `LargeEtcd.IsReadWithoutVisitingAllItsKeysForEachPage`.

**1335.** A wiped peer of a fleet is slow to be ready, in proportion to the history. Open.

**1336.** A certificate that is renewed in place is ignored, and nothing warns of its expiry. [Fixed](../credentials.md), with `Renewal.*` and `test_renewal.py`.

**1337.** The chart forbids `pidfd_getfd`, so removing an unreachable member can stall reports. The image has an etcd that is no longer supported. Open.

**1338.** `scripts/package` silently leaves the jars out. The Flink build fails with `FLINK_HOME` at 1.20.1. The library does not load on older systems. Open.

**1351.** A worker that ran on beside a successor, and failed after that had ended, was not listed. It came with the new order of lives, and was never released. [Fixed](../one-rule-for-complete.md#a-failure-after-a-successors-end), with `sim_failure_after_a_spares_end`, `sim_end_taken_back_after_a_spares` and two tests of `Roster`.

**1352.** The same worker stayed unlisted if it first ended, and took that end back only after the cluster had heard later from its process. [Fixed](../relaunches.md#an-end-that-is-taken-back-late), with `Roster.SoDoesOneThatEndsAndTakesThatBackLater`.

**1353.** The simulation's slow links stayed busy with a request for over a minute after it had timed out. [Fixed](../relaunches.md#the-simulation), with `sim_links_are_freed_by_timeouts`. That was also the whole of `sim_open_943_slow_recovery`, with no change to the product. `sim_open_943_late` stays open.

**1354.** In Spark and Dask, none of four network faults stayed named: the verdict turned to `slow_worker` or `starved`. [The drills](../first-contact-spark-and-pytorch.md) found this and the next two. [Fixed](../wrong-culprits.md#victims-1354-1355), with `test_recorded_networks.py` and `TcpTrouble.ABlockedWorkerIsTheVictim*`.

**1355.** After 15 s, a frozen Spark executor became a confirmed `slow_dependency` on another machine. [Fixed](../wrong-culprits.md#victims-1354-1355), with the drill `clicks-paced-5911` and `test_a_fetch_from_a_process_that_stands_still_*`.

**1356.** A report said that TCP lost 5768.7% of its packets. Fixed, with `test_a_round_trip_is_not_told_as_a_loss`.

**345, 812, 965** are [fixed](../wrong-culprits.md#the-others), with `Clues.AKeysShareOutlastsASmallChangeInAFilter`, `test_polls_beside_another_threads_work_*` and `accuracy_965_*`.

**336, 341, 346** no longer confirm or say anything false, by `accuracy_open_336_*`, `HeldWork.ADriversFirstPause*` and `WrongKind.TheFirstTasksOfANewStageAreNotSlow`. What is left of them, and **335, 337, 339, 342, 519, 977 and 1040,** is [only late or vague](../wrong-culprits.md#sorting-the-list), and open.

## Found by an independent check of 0.6.0

[The check](../independent-check-of-objectives-and-credentials.md) has their stories.

**1400.** etcd read the user's credentials itself, so a file that the peer refused stopped the ledger at its next reconnection. Fixed, with `test_etcd_starts_again_with_the_earlier_files_*`.

**1401.** A certificate that had expired, or did not name the host, replaced a good one. Fixed, with `test_a_certificate_that_callers_would_refuse_*`.

**1402.** A launch with a default name is displaced for good if it is paused or cut off as an unrelated one begins. Open: `test_a_paused_launch_is_not_displaced_*`.

**1403.** A relaunch gets a new form of its default name if a process of the crashed launch outlives its start by 2 s. Open: `test_a_relaunch_keeps_its_name_beside_a_leftover_process`.

**1404.** An elastic job with no `run` and no coordinator forgets a cut-off process a minute after all its others restart together. That is the manual's rule, which `Roster.AJobWithNoRunIsLaunchedAnewBy*` holds, so it is a stated limit.

**1405.** An orderly restart of all peers, as in an upgrade, refuses up to 2 s of every job's events, and two reports are partial. Open, and a stated limit.

**1430.** In a Flink job on busy cores, TCP round trips of 1 to 5 ms are called a slow network or link, at times confirmed, while the job is healthy or has another fault. [The drills](../first-contact-flink-2.md) found this and the next four. Mostly fixed, with `TcpTrouble.ARoundTripBetweenTwoHosts*`. It is open for a lead between hosts that are mostly idle.

**1431.** For some seconds after a fault, a stream whose backlog shrinks is said to be falling behind, with figures that it never had. Open.

**1432.** A stream that works off a backlog is said to be flat out, with a throughput that has fallen by degrees. Open.

**1433.** While small records pile up in Flink's buffers behind a slow card, health is `fine` and the right verdict is only a lead, for 15 s. Open.

**1434.** While a TaskManager stays frozen, its confirmed `silent_worker` can turn to a lead or to `unexplained` for a second or two. Open.

**1435.** As a Flink job with buffer debloating starts, its sources read little while its buffers drain. That counts as a loss, so a cold JVM drew advice to restart for a second. The false network of 1430 [had hidden it](../first-contact-flink-2.md#afterwards-1430). Open.

**1450.** In a pipeline of three ranks, a slow card at the last was a lead on the middle one's network. [The drills](../first-contact-spark-pytorch-and-dask-2.md) found this and the next three in bbf8fe33, and their entry has the causes. Open.

**1451.** A PyTorch rank with longer audio clips was a confirmed `slow_worker`, and not `skew`. Open.

**1452.** A Spark job had an all-clear in the first second of a step that a slow card made three times as long. Open.

**1453.** A suspect said that TCP lost 89% of its packets, where 7% were lost. Open.

**1406.** In a cluster of over 32 jobs, one that began during an outage was refused until the backlog was worked off, and lost its buffered events. [The later check](../independent-check-of-the-present-and-admission.md) has the runs before and after its fix.

**1407.** 812 remained for a program that starts threads after a plain `MPI_Init`. Fixed, with the case `undeclared` of `test_polls_beside_another_threads_work_*`.

**1408.** With two of three peers starved, work stays spread evenly, and reports came up to 26 s late. [Fixed in 0.7.0](1881-1408-2160-starved-peers.md), while they can still store the events. [The run on 400 machines](../where-the-time-goes.md) found it.

**943.** Its last seed no longer shows a late report, and neither did the 200 after it. Admission gave every seed a new story, and nothing shows that the bug is fixed. So it stays open, with no expected failure, and the seed is an ordinary test.

## The bugs of 2a8abeb7

These are fixed, each as the file with its number says. Bugs from 700 on were found in the work since 2a8abeb7, and 780, 784, 801, 806, 813, 815 to 819, 821, 824 to 826, 1001, 1011, 1016, five of 1020 to 1029, 1060 to 1065, 1120, 1182, 1191, 1192, 1194, 1240, 1241, 1243, 1244, 1263 and 1264 were caused by it. So were some of 1100 to 1112, whose file says which.
[The last check](the-last-check-since-2a8abeb7.md) has what was run at the end, and [another file](what-the-fixes-since-2a8abeb7-cost.md) what the fixes cost.

| kind | fixed |
|---|---|
| Stored data | 306, 401 to 411, 601 to 608, 622, 740 to 745, 815, 823 to 825, 920, 922, 923, 940, 1008, 1009, 1014, 1066, 1160, 1162, 1163, 1260, 1261, 1263, and most of 1015. So are 301, 305 and 822, except from disk images. 302 and 304 were no losses. |
| Missing workers | 307, 310, 421 to 429, 627, 700, 816, 900 to 906, 1006, 1011, 1013, 1016, 1060, 1100, 1101, 1106 to 1109, 1111, 1192, 1194, 1241, 1243, and most of 309 and 1242. 1264 is some 30,000 times rarer, but not impossible. 308 and 347 no longer show, but their seeds tell other stories now. |
| Peers | 313, 320, 441 to 448, 621, 623, 625, 626, 720 to 722, 807, 808, 820, 941, 942, 944, 1182, 1225, 326 with 1010, and most of 319, 321, 624, 628 and 943. So is the collapse of 449, 314 and 303, as far as 450 jobs on three cores show. |
| Harm to the job | 315, 461 to 464, 466 to 471, 611 to 617, 760, 801, 803 to 806, 809, 817 to 819, 821, 826, 860, 1000, 1001, 1050, 1063, 1184, 1240, and most of 465, 1064, 1120, 1191 and 1244. The timed script of 805 has not passed on the final code. |
| Answers | 333, 501 to 514, 516 to 518, 520, 618, 780 to 785, 802, 810, 811, 813, 814, 840, 961, 962, 966, 975, 976, 978, 979, 1004, 1005, 1012, 1020 to 1026, 1028, 1029, 1041, 1042, 1061, 1062, 1065, 1180, 1181 and 1190, most of 1200, and parts of 331, 332, 334 to 337, 339, 340, 343 to 345, 348, 515, 519, 967, 977, 1002, 1003, 1027, 1040 and 1121. |
| The page, the chart and the manual | 350 to 352, 531 to 538, and 540. |
| Tests | 358, 362, 921, 1051, 1103, 1220 to 1224, and parts of 359, 360 and 364. 968 is a false alarm of a check. |

These are open, the worst of each kind first.

| bug | what is left |
|---|---|
| 1064 | A failure after a job's close reads as a clean end without `holdup run`. |
| 331, 332, 334 to 337, 339 to 342, 345, 346, 519, 812, 964, 965, 977, 1027, 1040, 1185 | Wrong or late answers, and pages for healthy jobs. Two of 96 traces miss the bar. 1185 is [fixed for work that is marked](../planned-work.md). |
| 1244 | Very short Dask tasks with keys of their own are slowed, which has no expected failure. |
| 1120 | A closed standard stream looks open. |
| 314, 319, 321 to 325, 327 to 330, 624, 628, 943 | Late reports and needless shedding. 322 to 325 and 327 to 329 have not been run again. 318 did not show. |
| 316, 317 | Two readings found no defect behind Spark's cost. The CUDA path has never run, as no GPU could be had. |
| 353 to 357, 539 | The page's shape needs jobs to declare their flows. A slow export can be overtaken, and summaries are outside the disk budgets. Three of the manual's contradictions need fixes in the product. |
| 359 | Random runs draw no upkeep during an overload and no `stop` statement. The check of needless shedding leaves out runs in which several peers fail at once (321). |
| 360, 361, 363 to 365 | Four of the ten old scripts have only narrower tests, and [two new tests](a-last-reading-of-changed-checks.md) were narrowed with their fixes. |

Fixes for 301, 307 and 313, teams, renewal and a shorter manual had once been written on branches. Those branches were lost, with the record of their last check, so the bugs were fixed afresh.

These are leads that nobody has followed to their end. The last check has more, among its seeds and scripts.

- `Overload.OfTheAnalysis*` and `Overload.ByAnElasticJob*` analyse 53 and 56% against a bound of 50%.
- One poor link among three sources once made the whole job shed. A job that was overloaded from its start had reports 25 s late.
- Reports that are over 11 s late shorten pins. Unequal pin quotas with frequent incidents once stayed Degraded for 120 s.
- By reading, restoring a backup of an earlier release looks like a power cut. A peer that was given up and answers with a failed disk keeps a fleet from deleting moved reports until it is drained.
- An elastic worker whose process crashed gets `ended: true` once it expires. By reading, a handle that moves to another block can be written off by its first block's dismissal.
- A process that comes and goes within windows whose sealing failed stays `silent` while its vouch stands.
- A slow query in between erases a confirmed fault. When half the ranks repeat their runs, the culprit keeps changing. DDP's `Join` paged twice, and scaling Dask from three workers to one drew `slow_operator`.
- One lost Flink request at one a second paged once, and so did a service that always takes 10 s. Changing column names make new Spark stages.
- With a fleet's ledger members copied last, about a third of the chains of reports broke at a restore. The pins of a history that was set aside stay.
- By reading, `/pins` at a peer that is cut off lists only the pins that it can reach, and does not say so. A drain beside an absent peer may drop the last copies of pins, a given-up peer may delete moved reports when it restarts, and the probe may pass on a disk that was swapped under a running peer.
- By reading, outages still use up the doubts that end after 20 or 60 s, and the fix of 1107 can give a false `missed`. A process that closed while the date was back was still `silent` 28 s after the correction.
- Draining a hung disk onto a full quota that was no larger lost three of four last copies of pins, in one run with no control.
- An MPI rank that raised, and finalized through `ctypes` in an exit handler, read as ended. With a batch every 2 s, a fivefold latency got only all-clears. A stage whose workers all slept longer was once confirmed as one slow core.
- By reading, a failing exit can read as clean where `process_vm_readv` is denied, and a program that embeds Python, passes it its arguments and outlives a traceback has its MPI ranks listed. `holdup_end` took 1 ms under a stack frame of 900 KiB.
- A declared job with a dead sink once drew advice to restart its slowed source. The fix of 1190 gave three of several hundred generated jobs a short, unconfirmed lead on a healthy worker.
- Of the manual's 4,000 random jobs, four more name a wrong machine in some window than in 2a8abeb7. Seed 97100013 of `accuracy` is slightly worse too.
- No new tester has run the fixes of 624, 628, 720 to 722, 780 to 785, 801 to 805, 807, 808, 814, 820, 860, 975 to 979, 1020 to 1026, 1063 or 1225.

## Older open bugs

| bug | what is left | file |
|---|---|---|
| new | One of ten new situations is missed, and a lone hang in a farm takes 32 s to confirm. | [situations](../new-situations.md) |
| new | Cold executors, stale advice, one-task rounds and run-once stages on the new engines. | [new engines](../verdicts-on-new-engines.md) |
| new | Five of the oracle's excuses are wider than their reasons. | [the second reading](../second-reading-of-the-known-bugs.md) |
| 224 | Noisy hosts are confirmed less often, but still are. | [confirmation](../confirmation.md) |
| 246, 353 | The page leaves some operators unjoined. | [the job's shape](../job-shape.md) |
| 69 | Known answers that were widened. | [the judge](judge-fourth-round.md) |
| 111, 1 | Retired founders that no member reaches. No fix is possible. | [108](108-111-121-another-ledger.md) |
| 4 | A slow export is overtaken. No fix is possible for every reader. | [4](004-exports-overtaken.md) |
| 50, 52, 57 | Late reports. | [50](49-50-54-late-reports.md), [52](52-57-73-late-or-unclear.md) |
| 31, 32, 36, 67 | What is left of these, the events cannot tell, and the verdict says so. | [21](21-to-37-older-wrong-verdicts.md), [overlooked evidence](../evidence-that-was-overlooked.md) |
| 21, 27 | Short leads in `hpcc` and LAMMPS. | [twenty minutes](021-027-169-twenty-healthy-minutes.md) |
| 70 | Other work on the cores can draw a finding in the test of real faults, which is skipped if that takes 3% of a core. | [70](70-74-76-weakened-tests.md) |

These are open and have no expected failure.

| what is left | file |
|---|---|
| After all peers have died, the backlog waits a whole grace. | [grace](a-grace-after-every-full-restart.md) |
| In SQL jobs, a cut can briefly read as a hot key, a deadlock or a slow link. | [the judge](judge-fourth-round.md) |
| A C++ worker that a destructor leaves on the heap can end cleanly in a second exception. | [guesses](guesses-about-failing-and-waiting.md) |

[Six of the first testers' scripts](the-last-check.md#the-first-testers-scripts) do not pass as written. Five look for a job's last report before the grace for returning workers is over, and [the journal](131-144-workers-that-return.md) shows why no shorter wait is possible.

## Not reproduced

54, 56 and 72. 35 needs hundreds of machines. For 73 the loosened test was right.

## Stated limits

More than one failure at a time (5, 6, 7, 16, 17, 43), launches that cannot be told apart (11, 12), a close that gives up on a cluster that has taken nothing for 3 s (the rest of 156), one token for all jobs and its renewal (58 to 61), replay by another engine (64), and goals for speed and cost (18, 53, 55, 63, 66).

## Fixed

| bugs | file |
|---|---|
| 201 to 203, 228, and the older bugs of lives and launches | [membership](../membership.md), [the library's statements](../library-statements.md), [the oracle](../strict-oracle.md) |
| 204, 206, 207, and the older bugs of eviction, handover and holds | [the retention floor](../retention-floor.md) |
| 47, where peers may use `pidfd_getfd` | [47](47-56-the-ledger-stops.md) |
| 205; 208 | [stale names](205-stale-names.md); [the watch](208-a-watch-that-skips.md) |
| 209, 230; 210, 229 | [newer MPI calls](../mpi-newer-calls.md); [the Flink agent](../flink-agent.md) |
| 221, 231, 232; 223, 225, 226; 227 | [harm](../harm.md) and [confirmation](../confirmation.md); [the machine or the work](../machine-or-work.md); [named waits](../named-waits.md) |
| 222, 169, 30; 22, 26, 33, 68 | [overlooked evidence](../evidence-that-was-overlooked.md); [harm](../harm.md) |
| 233, 241 to 244 | [pages and the page](233-241-244-pages-and-the-page.md) |

So are all other numbers. 71 is fixed as far as CI's quick scenarios go: `test_the_promises_hold` now fails a report that is over ten seconds late. [65](62-65-71-the-manual-and-what-ci-plays.md) and the manual's other contradictions were mended in the manual, where the product was right.
So are the later finds that have a file here and are not listed above. [The last check](the-last-check.md) has what was run at the end, and [another file](what-the-fixes-cost.md) what the fixes cost.

## From the work that CI refused

Its fixes were ported where they applied. [Its journal](../unlanded) also mentions these.

| bug | now |
|---|---|
| A launch that takes over crashed workers is `refused` for a window. | Fixed with 146. |
| Sources send a third copy when all peers are slow. | Fixed with 154. |
| A lost peer's slices all go to one survivor; a lost question holds a window for 30 s. | Fixed with 49. |
| A mildly ill machine takes the verdict. | Fixed; shown only by unit tests. |
| A saturating hot key flickers. | It is named sooner; the flicker was not checked. |
| Engines alternate beside a slow old peer, or one that returns gives a false `none`. | A slow stage now outlasts a change of engine (34). |
| `--last` counts from the clock, so an export is empty while reports are late. | [Fixed](last-seconds-are-empty.md). |
| Readers make reports late. | [Fixed](readers-holes-and-missed-minutes.md). |
| 256 jobs with an incident each are 15 to 21 s late; the scout surveys ahead for many large jobs. | 48 such jobs were on time, and 256 were not run. Six large jobs on small peers loaded 38% of their slices twice. |

## Leads

- The wait for an exited process leaves little room: a report took 9.7 s with an emptied peer.
- A job of 400 workers with 4,000 operators is analysed in 3 to 8 s a window, and has not been shown to keep up.
- 42 and 51 are fixed only as far as scripted tests show.
- Members came and went on saturated cores while the ledger held hundreds of MB. By reading, one that restarts beside a half-full, busy ledger may not finish loading until that shrinks, as etcd keeps 10 s of history.
- By reading, one long stall of a ledger member's check puts the next off for fifty times as long, and a shortage of disk during an export may trigger no repair.
- With all peers cut from each other, two exports were short and said that the rest had aged out. That was before [a fix](a-cut-off-peer-says-aged-out.md) that should cover it.
- An mpi4py worker that raises sits in `MPI_Finalize` as `ended`. In a shuffle with no outputs, a receiver that gets nothing reads `none`. Healthy jobs with random keys drew short findings on loaded cores.
- A new run with a minority of its workers lost two or three windows after an outage, which were listed.
- One window of a backlog was all `silent` on saturated cores.
- With 36 jobs on three busy cores, an upgrade from 12ef6d5 once had `complete` reports that lacked a reopened worker's events, and a new peer that was not ready for 60 s. There was no control.
- A clock that drifts by 8% outruns the library's correction.
- An outage of 5 s every 30 s is `standing` from its second time. A crash loop with no `run` counts too many restarts. `test_lammps_straggler_is_named` fails on badly crowded cores.
- A rank that exits cleanly and returns every 3 s gets an all-clear. When all ranks spin from a phase's start, the verdict is `unknown` for a minute. A mild straggler is missed when every worker's cost wanders.
- An export in JSON Lines that is cut where no worker runs is read as whole. `incidents/summaries` is outside the disk budgets. Compressing timelines and checking pins are outside the readers' turn.
