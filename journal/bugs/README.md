# The open bugs

This table has every open bug, the worst of each kind first. A row may hold a family, and where part of a bug was fixed, it says what is left. [The README](../../README.md#known-issues) has the same bugs with their workarounds, so delete a bug from both when you fix it. The next free number is 2220.

**Every file in this folder that the table does not name tells of fixed bugs.** [The list as it stood at 0.6.0](fixed-before-0.7.0.md) is kept as history, and [the leads](../leads-of-0.7.0.md) are suspicions that nobody has followed. The testers are models.

An expected failure passes while its bug shows, and fails once the bug is fixed. Those marked "soak" are run by `scripts/soak`, and not by the gate.

| bug | what happens | expected failure | file |
|---|---|---|---|
| | **Lost data** | | |
| 2084 | After a restore, a late peer's windows are published again if no started copy and no running job with a 0.7 library names it. The cluster is then Degraded. | `test_a_restore_waits_for_a_peer_that_was_added_*` (soak) | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 2083 | Beside a cut-off cell, a few jobs of about a second give up with nothing recorded. | none yet | [1844](1844-1845-2080-2083-cells-and-names.md) |
| 1842 | On cores that others fill, most of ten short jobs a second are refused, and so go unrecorded. | none yet | [1842](1842-lateness-opened-a-full-cluster.md) |
| 2100 | After an outage, windows over five minutes old get no report, and a process that lived wholly within the outage is in none. | none yet | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 1834 | After an outage, a job whose link to the cluster has under a tenth to spare loses events, and its reports are partial. | none yet | [waiting for a backlog](../waiting-for-a-backlog.md) |
| 2101 | A new saved incident has one copy for up to 8 s under Healthy, and full quotas drop the oldest sooner. | none yet | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 2102 | A job that was forgotten before a second cell joined may change cell, which hides its old reports. Overlapping restores can put one name in two cells. | none yet | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 2103 | A window that is too large, or that crashes a peer twice, is only counted. Later ones may be skipped too. | none yet | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 2087 | The disk probe misses the loss of only `reports` or `segments`, and a swap for an old copy. | `test_a_peer_that_has_lost_its_reports_*` (soak) | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 1625 | In cells that are a minute behind, a try to save an incident can be given up. | none yet | [teams and history](../unlanded/teams-and-history.md) |
| 4 | A slow export can be overtaken by new events, and fail. | none yet | [004](004-exports-overtaken.md) |
| 1835 | An export across a hole has only the latest whole stretch, and says so. | `test_an_export_has_the_windows_on_both_sides_*` (soak) | [1835](1835-readers-were-silent-at-holes.md) |
| 111 | Three replaced founders that restart on empty disks, out of the cluster's reach, form a second cluster. | `Identities.RetiredFoundersThatNoMemberReaches*` | [108](108-111-121-another-ledger.md) |
| | **A report that is wrongly complete, or stays partial** | | |
| 1301, 1630 | A restarted process that never reaches the cluster and sends no message is in no report, if its predecessor ended cleanly. | `Roster.ASuccessorThatNeverReachesTheCluster*` | [who leaves the roster](../who-leaves-the-roster.md) |
| 2088 | So is one that sends no more messages than its predecessor lost in its last six seconds, or beside a backlog that never clears. | `test_a_successors_messages_list_it_*` | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 2089 | In an elastic job with no `run`, a process that is cut off in the second in which the others stop leaves with them. | `test_a_process_that_is_cut_off_as_*` (soak) | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 2104 | A process that was never heard can be unlisted if the job has no coordinator, or if the coordinator reuses its block. | `test_a_process_that_was_never_heard_*` (soak) | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 1302 | An elastic job with no coordinator lists its old processes if it is killed, and relaunched elsewhere with the same `run` and other worker numbers. | `test_a_relaunch_with_other_numbers_*` (soak) | [relaunches](../relaunches.md) |
| 1826 | A finished worker is listed if others go on recording its messages, or if a new coordinator vouches for it again. | `test_a_finished_worker_is_not_listed_after_*` (soak) | [who leaves the roster](../who-leaves-the-roster.md) |
| 2082 | A restarted process is `silent` while its job's cell is cut off from the cells whose addresses it has. | none yet | [1844](1844-1845-2080-2083-cells-and-names.md) |
| 2085 | After a restore, an elastic job whose roster is over 256 KiB lists one worker needlessly. | none yet | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| | **A wrong all-clear** | | |
| 960, 963 | A small rise in latency, or one that the job does not measure, is no finding. | `accuracy_open_960_*`, `accuracy_open_963_*` | [all clears and doubts](../all-clears-and-doubts.md) |
| 344, 1691 | A fetch that slows by under a third can go unseen if its source tells no backlog or timestamps. So can any at a small source, while another reader is held back. | `NoBacklog.NorIsOneThatLosesAnEighth`; none yet for 1691 | [all clears and doubts](../all-clears-and-doubts.md) |
| 1452 | A slow step can have an all-clear until it is overdue. | `OpenAnswers.TheFirstSecondsOfASlowStep*` | [measures after first contact](../measures-after-first-contact.md) |
| 1667 | Some threads of a PySpark job are not counted as work. | none yet | [teams and history](../unlanded/teams-and-history.md) |
| 2095 | A sink's own buffer and Delta's lag are unseen, `latency` leaves out Spark's wait for its trigger, and a stale `pendingRecords` is believed. | none yet | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 2105 | A stage or lone worker that was always slow is not found, and a mild quota or a host that is slow from the start gets a few all-clears. | `test_a_harmed_job_has_no_all_clear`, for the slow host | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 1867 | The summary of a Spark log overlooks failed attempts and an executor with one slow wave, and counts speculative copies. A profile's forward pass before `zero_grad` is "script code", and a profile that begins with 4 KB of other metadata is refused. | `test_open_imports.py` | [1864](1864-1872-wrong-answers-and-figures.md) |
| | **A wrong culprit** | | |
| 1871 | Above 1,024 workers, a sample is taken for the job. Quiet pipelines draw confirmed findings, a cut-off host is called lost, a stage with too few tasks is missed, a lost rack lingers, and a hot key's share is too large. | `test_open_large.py`; none yet for the cut-off host | [1864](1864-1872-wrong-answers-and-figures.md) |
| 1863 | Under DDP with reentrant checkpoints, the ranks that only wait are confirmed. | `test_a_wait_for_a_late_rank_under_a_reentrant_*` (soak) | [1814](1814-1851-1863-pytorch.md) |
| 1662 | Behind a slow card, a Spark executor that waits for a broadcast can be confirmed as a `slow_worker`. | none yet | [adapters against their engines](../adapters-against-their-engines.md) |
| 1864, 1430 | A round trip of a few milliseconds can be blamed, and confirmed, for another fault or for none. | `test_a_stream_whose_input_pauses_has_no_slow_link`, `TcpTrouble.AShortRoundTripBetweenIdleHosts*` | [1864](1864-1872-wrong-answers-and-figures.md) |
| 334, 224, 2096 | Under 32 machines, or where stolen time is not measured, noisy hosts can be named ahead of a slow stage, a slow link or lost packets. | `accuracy_open_334_*`, `noisy_open_2096_*` | [2140](2140-2143-among-noisy-machines.md) |
| 1313, 1654, 1664 | A restart can be advised as a fault ends, or for some seconds after. | `test_no_restart_is_advised_as_a_slow_database_recovers`, `test_no_restart_is_advised_for_a_healthy_machine` | [first contact flink 4](../first-contact-flink-4.md) |
| 1435 | A Flink job with buffer debloating seems slower in its first seconds, and can draw advice to restart. | `test_buffers_that_drain_at_the_start_*` | [measures after first contact](../measures-after-first-contact.md) |
| 1310, 1316, 1504, 1663, 346 | A healthy job can draw a short finding as it warms up, in its first long steps, or in a new stage. | `test_recorded_measures.py`, `OpenAnswers.LongUnevenSteps*`, `test_a_healthy_job_has_no_finding`, `WrongKind.TheFirstTasks*` | [measures of real programs](../measures-of-real-programs.md) |
| 1503, 1624, 1652, 1657, 1661 | So can one that gets more or uneven input, works in bursts, works off a backlog, or is given a new Dask graph. | `OpenAnswers.MoreInput*`, `VirtualJob.ChanceIsNoSkew`, `test_a_healthy_job_has_no_finding` | [first contact flink 4](../first-contact-flink-4.md) |
| 21, 27, 1314, 1666 | So can healthy MPI ranks, a worker whose state store stalls, and a Spark stage that fills a cache. | none yet | [021](021-027-169-twenty-healthy-minutes.md) |
| 336, 340 | An early answer can suspect a worker whose events are cut off, and a finding can outlast its fault. | `accuracy_open_336_*`, `accuracy_open_340_*` | [336](336-340-978-evidence-that-is-absent-or-old.md) |
| 335, 1040 | Skew can be told as an uneven stage, or as a slow worker with `machine_unsure`. | `WrongKind.ARankThatGetsAllTheRecords*`, `UnsureMachine.MoreWork*` | [wrong culprits](../wrong-culprits.md) |
| 32 | A slow network can be named as one link, and a stopped receiver as a slow link. | four in `network_test.cpp` | [21](21-to-37-older-wrong-verdicts.md) |
| 1320 | A slow card over RDMA names no host. | `TcpTrouble.WithoutFigures*` | [tcp between hosts](../tcp-between-hosts.md) |
| 2106 | A cut in a Flink SQL job can briefly read as a hot key, a deadlock or a slow link. | none yet | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| | **A missing page** | | |
| 1303 | A job that dies as a whole during an outage of the cluster only warns. A killed PyTorch, Dask or MPI job pages only under `holdup run`. | `Ending.AHostThatIsLostDuringAnOutage*` | [whether to page](../whether-to-page.md) |
| 2200 | A source that names a broker for every wait for input, and whose calls to a database take longer than those, has the two mixed up. A hang in the database then does not page, and a pause of input does. | `InputWaits.ADatabaseThatTakesLonger*` | [2118](2118-a-consumer-that-hangs-on-its-database.md) |
| 1808 | A kill by YARN for memory, or by the kubelet for a failed liveness probe, reads as a stop on purpose. | `test_a_kill_for_memory_by_yarn_pages` (soak) | [1808](1808-launcher-was-not-shipped.md) |
| 1064, 1242 | A failure after a job's close can read as a clean end, as can that of a PySpark program before Linux 6.15. | `test_a_failure_after_the_close_*` (soak) | [how a process ends](../how-a-process-ends.md) |
| 2191 | A Dask service whose graphs all fail pages only if it has objectives. | `test_a_dask_service_whose_graphs_*` (soak) | [2099](2099-a-spark-service-whose-batches-all-fail.md) |
| 2107 | A gradual slowdown does not page unless one stage or machine accounts for it. Nor does repeated work, or a fault in a stream's first 20 s. | none yet | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 2108 | A C++ worker that a destructor leaves on the heap can end cleanly during a second exception. | `test_a_worker_that_a_destructor_left_*` (soak) | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| | **A needless page** | | |
| 1814 | PyTorch pages at a long first validation through a frozen encoder, and at a long first save if it gathers tensors as objects. | two in `test_open_torch.py` (soak) | [1814](1814-1851-1863-pytorch.md) |
| 1185 | A rank's unmarked saves count as harm the first time, and each time if they are not punctual. | `test_a_ranks_first_unmarked_save_*` | [needless pages](../needless-pages.md) |
| 1810 | A SIGTERM or SIGHUP to `srun` pages, as does one to the id of a process that then stops the job and fails, such as a torchrun within a script. | `test_a_stop_that_only_a_supervisor_within_a_script_sees_*` (soak) | [the launcher](../the-launcher.md) |
| 2190 | A Dask or Spark job pages if its coordinator is cut off from the peers just as its work runs out, or for minutes while its tasks are long. | `test_a_scheduler_that_is_cut_off_as_*` (soak), for Dask's first form | [2115](2115-a-coordinator-that-was-only-cut-off.md) |
| 2109 | A flat-out stream pages if it first slows down by its own nature after 20 s. So can a job that is stopped while only its own network is down. | `test_a_job_that_is_stopped_while_*` (soak), for the stop | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 2090 | A job with the 0.6 library pages if it misses a change of authority. | none yet | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 2086 | A short job once paged for 7 s after a fleet's restore. | none yet | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 2097 | A Flink job whose first machines take over 30 s to come is reported as down, and pages after 90 s. | none yet | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| | **Wrong figures or displays** | | |
| 1872 | `more_workers` is far too small for a stage of over 256 workers. | `test_a_stage_that_costs_twice_as_much_*` | [1864](1864-1872-wrong-answers-and-figures.md) |
| 1866, 1646 | Slowed training can show its usual throughput, and a small topic that falls behind sets a whole stream's. Only eight stages count, and a pace under 0.36 outputs a second is misread. | two in `test_open_figures.py`; none yet for 1646 | [1864](1864-1872-wrong-answers-and-figures.md) |
| 1431 | A stream that is catching up can be confirmed as falling behind. | none yet | [1864](1864-1872-wrong-answers-and-figures.md) |
| 1525, 1665 | The `gain` of a Spark job can be off by a third or more. | `test_the_gain_of_a_spark_job_*`, `test_the_gain_is_near_the_true_one` | [measures of real programs](../measures-of-real-programs.md) |
| 1868 | The page gives a large job's sample as a host's whole, hides a breach behind a standing finding, says that a breach has "nothing to fix", rounds limits, and blames the peer for a revoked token. | two in `test_open_operations.py` (soak) | [1864](1864-1872-wrong-answers-and-figures.md) |
| 2092 | A cut-off peer lists only the saved incidents that it has, and `incidents` omits a breach that has no finding. | `test_incidents_lists_a_breach_*` (soak), for the breach | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 246, 353 | The page leaves operators within one worker unjoined. | `test_every_operator_of_the_demo_job_is_joined` | [job shape](../job-shape.md) |
| | **A late or absent answer** | | |
| 1844 | Jobs with one default name all go to one cell, can displace each other while refused, and can get a new name at each launch. Flink SQL jobs with one sink's name collide, as do MPI containers with one host name. | two in `test_open_clusters.py` (soak) | [1844](1844-1845-2080-2083-cells-and-names.md) |
| 1402, 1403 | A job with a default name is displaced if it is paused as an unrelated one starts, and is renamed if it is relaunched beside a leftover process. | two in `test_default_names.py` | [default names](../default-names.md) |
| 1845 | `reports --follow` prints nothing for a job that then begins in another cell. | `test_a_reader_follows_a_job_that_begins_*` (soak) | [1844](1844-1845-2080-2083-cells-and-names.md) |
| 1880 | Among 400 very noisy machines in virtual time, a tenth of verdicts take over 3 s, and one in 94 over 10 s. | none yet | [1847](1847-1880-1884-late-answers.md) |
| 2160 | Two peers of three with too little CPU even to store the events make reports over 10 s late. | `StarvedPeers.TwoThatHardlyRun*` | [1881](1881-1408-2160-starved-peers.md) |
| 2144 | A slow link among noisy machines, and a worker that pauses in a restless stage, can be named seconds late. | none yet | [2140](2140-2143-among-noisy-machines.md) |
| 2151 | A frozen worker that another fault had already blocked is named only when the job halts, or by its report. | none yet | [a frozen machine](../a-frozen-machine.md#what-stands-in-the-way) |
| 1883, 1623 | When thousands of jobs start together, a fifth to a half lose their first seconds. Peers on a crowded machine can admit too many. | none yet | [a full fleet](../a-full-fleet.md) |
| 2182 | Among 2,000 healthy jobs, up to 3 verdicts in 10,000 are wrong. | none yet | [2180](2180-2182-a-full-fleet.md) |
| 1841 | On peers with a sixth of a core, reports can be 11 s late while jobs start, and later if thousands with the 0.6 library arrive. | none yet | [1841](1841-refused-jobs-lock-admitted-jobs-out.md) |
| 1330 | After an outage, the present waits behind a backlog that does not fit in `--segment-bytes` or that clears slowly. | `Backlog.AFaultThatBeginsAsAnOverloadEnds*` | [the present first](../the-present-first.md) |
| 2183 | After an outage of 190 s, a full cluster took 6.4 s to name a fault, against a goal of 5 s. | none yet | [2180](2180-2182-a-full-fleet.md) |
| 2098 | After two holders restart, the third's death holds reports up until it is given up. A job with the 0.6 library can still lose events after an outage, on a link that is over half full. | none yet | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 319, 321, 624, 628, 943 | Load shedding can begin late, or without need. | `Overload.OfAJobThatGrowsInSteps*`, for 624 | [321](321-624-943-when-shedding-begins.md) |
| 1562 | A job whose reports always take over 4 s, or whose first takes over 6 s, sheds though the peers are idle. | none yet | [1882](1882-1332-1562-the-largest-job.md) |
| 1332 | A job of 16,384 workers sheds if twelve peers share one slow disk. | none yet | [1882](1882-1332-1562-the-largest-job.md) |
| 314, 322 to 325, 327 to 329 | Small jobs that all grow after they were admitted can make every report late. | none yet | [318](318-322-330-944-late-reports-again.md) |
| 50, 52, 57 | Reports are late when peers share cores with jobs. | `shippers_share_the_peers_core` (soak) | [49](49-50-54-late-reports.md) |
| 67, 69, 337, 342 | Some faults get no right lead within 10 s, and more while a job sheds. A frozen sink that nobody waits for is only listed as missing. | `accuracy_open_67_*`, `accuracy_open_337_*`, `NarrowAnswers.*` | [wrong culprits](../wrong-culprits.md) |
| 339, 341, 510, 964 | Hangs are confirmed late in task farms, in new operators and beside checkpoints. | `WrongKind.OfRanksThatAllHang*`, `RareTasks.*`, `OpenBug.*`, `accuracy_open_964_*` | [wrong culprits](../wrong-culprits.md) |
| 519, 977 | A slow machine can be named late or as a slow stage, and advice to restart can be 20 s late. | none yet | [519](519-slow-machines-in-two-recordings.md) |
| 1869 | A killed Dask worker is named for only 3 s. | `test_a_killed_dask_worker_stays_named_*` (soak) | [1864](1864-1872-wrong-answers-and-figures.md) |
| 812 | An MPI job whose ranks poll while their other threads work is `unknown`. | none yet | [812](812-mpi-polls-beside-other-threads.md) |
| 1311 | A stream that tells neither a backlog nor event times stays `unknown` after a backlog of over 20 s. | none yet | [needless pages](../needless-pages.md) |
| | **Harm to the job** | | |
| 1851 | A model that calls itself over about 250 deep dies of `RecursionError` under the PyTorch adapter. | `test_a_deeply_recursive_model_trains` (soak) | [1814](1814-1851-1863-pytorch.md) |
| 317 | The PyTorch adapter has never run on a GPU. By reading, it can crash FSDP at its exit under PyTorch 2.10 to 2.12. | none yet | [1814](1814-1851-1863-pytorch.md) |
| 2094 | Under `holdup run`, a signal arrives twice if a sweep of the processes takes over 0.2 s. | `test_a_slow_sweep_*` (soak) | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 1120 | A standard stream that the job closed looks open after `holdup_open`. | `test_a_closed_stream_is_reopened_under_its_number` | [1120](1120-closed-standard-streams.md) |
| 1244, 316 | Very short Dask tasks can take 60% longer, and short Spark queries 13%. | none yet | [1244](1244-measuring-dask-records.md) |
| | **Installing and operating** | | |
| 2080 | A peer on an empty disk can join the wrong cell for good, if one of its `--founders` has since moved there. | `test_a_replaced_peer_joins_its_own_cell_*` (soak) | [1844](1844-1845-2080-2083-cells-and-names.md) |
| 2081 | The `give-up` that `status` advises is refused at another cell, and reports stay stopped. | `test_another_cell_takes_the_give_up_*` (soak) | [1844](1844-1845-2080-2083-cells-and-names.md) |
| 2110 | Cells never forget a name and cannot be removed. A duplicate name leaves them Degraded for good, and a job waits for its own full cell though another has room. | none yet | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 2091 | A peer cannot restart while its certificates are refused. With no `/dev/shm`, or a very long host name, etcd does not try new ones first. | `test_a_peer_restarts_with_the_certificate_*` (soak) | [2084](2084-2099-2112-what-the-fixes-of-0.7.0-left.md) |
| 58 to 61, 2111 | Without credentials, any local user can administer the cluster. With them, all jobs share one token, any certificate of the authority can pose as a peer, and a revoked token's open stream goes on. | `test_a_revoked_tokens_stream_ends` (soak) | [2100](2100-2111-older-bugs-that-had-no-number.md) |
| 1847 | A peer with its etcd member can take 1.3 GiB, against a budget of 1 GB, beside a coordinator that vouches quickly. | none yet | [1847](1847-1880-1884-late-answers.md) |
| 1335, 330 | A wiped peer of a cluster with many jobs is slow to be ready, in proportion to its history. | `Fleet.AWipedPeerIsReadyInSeconds*` | [318](318-322-330-944-late-reports-again.md) |
| 1337 | On Kubernetes, removing an unreachable etcd member can stall reports for 10 s, and the image's etcd is outdated. | none yet | [47](47-56-the-ledger-stops.md) |
| 1338 | Packages silently omit unbuilt jars, the agent does not build against Flink 1.20, and the library does not load on RHEL 9. | `test_the_library_asks_for_no_newer_*` (soak), for RHEL 9 | [fixed before 0.7.0](fixed-before-0.7.0.md) |
| 354 to 357, 539 | Summaries of incidents are outside the disk budgets, and the manual contradicts the product in three places. | none yet | [351](351-539-the-manual-contradicts-itself.md) |
| 70, 359 to 361, 363 to 365, 968, 1701 | Some of the project's own checks are narrower than they should be, or raise false alarms. | `accuracy_open_968_*`, for 968 | [a last reading of changed checks](a-last-reading-of-changed-checks.md) |
| 2112 | The simulated tests `FullCells.LeaveRefusedJobs*`, `Admission.KeepsTheBacklogsOfJobs*` and `BehindABacklog.ThePresentGoesFirst*` fail at some seeds other than their own. | none yet | [2180](2180-2182-a-full-fleet.md#2112-uneven-peers) |
| 2170 | With `--fault skew` and thousands of workers, `bench/load/run.py` stops reading too early, and so fails its count of events. | none yet | [1882](1882-1332-1562-the-largest-job.md) |
