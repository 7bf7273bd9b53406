# The known issues of 0.5.0, with their tests

This is the table that the README of 0.5.0 carried. It names the test that was expected to fail for each issue, and what had been tried. [The README](../../README.md#known-issues) has the current list.

| what can happen | test | what was tried, or is needed |
|---|---|---|
| If a new coordinator repeats an earlier vouch's exact block before it calls `coordinate`, but means another process that is never heard, reports list it for 60 s at most, and are then `complete` without it. | `Coordinated.AVouchThatRepeatsAnEarlierOneMayStillMeanAnotherProcess` | The statements are those of a correct failover. Vouch for new processes after `coordinate`. |
| If all of a job's processes fall silent together after their coordinator has closed, and only some return, reports can be `complete` without the others. | `Coordinated.OrOneThatFellSilentWithAllTheOthers` | Listing them would add 60 partial reports to every job that ends by SIGKILL. |
| A restore from disk images can look like a power cut. A peer that then reaches the ledger over 6 s after the others sets its later reports aside, and an image from the moment when a fourth voter joins may lose a write. | `CopiesInTurn.AreAllAwaitedByALedgerFromDiskImages`, `Recovery.OfFiveADiskImageFromThatMomentNeedsItToo` | Start all peers together, or restore from copies of the files. |
| Once pin quotas are full, the oldest pins can have too few copies while the cluster is Healthy, and `status` counts them. A new pin can have one copy for up to 10 s. | `FullShelf.StatusCountsThePinsThatNoOtherQuotaHasRoomFor`, for the first | The alternatives are to delete last copies, or to stay Degraded. |
| In a rare simulated run, a disk that fills beside a nearly full store shortens a third peer's raw history. | `sim_open_1183_full_disk` | No fix has been tried. |
| An elastic job that has lost some of its sinks, and the results that go to them, does not page. It gets all-clears once they have expired. | `Elastic.AJobThatHasLostTwoOfItsThreeSinksGetsNoAllClear` | Declare the job's workers. No fix has been tried. |
| A stream can get all-clears beside pauses that no path meets, a latency that grows by a millisecond or two, or calls to an outside system that take minutes to become three times as long. | `accuracy_open_960_*`, `accuracy_open_963_*`, `EXPECT_OPEN_BUG` 1197 | One rule for each of the first two was tried and dropped. |
| Dask keys with a word that keeps changing, such as a tenant's name, have no usual pace, so a slowdown gets all-clears. So do the first eight values of a number in a key. | `test_tasks_whose_keys_name_a_tenant_share_an_operator` | Merging such keys made a healthy pipeline page. |
| In a job that has ceased to put out results, a worker that gets slower can be named as the cause, though it is mostly idle. No restart is advised. | `EXPECT_OPEN_BUG` 967 | Withholding its confirmation made real faults late. |
| Among noisy machines, one of them can be named in place of the fault. An early answer can name a healthy worker whose events are cut off, and a finding can outlast its fault by two reports. | `accuracy_open_334_*`, `accuracy_open_336_*`, `accuracy_open_340_*` | |
| In Dask, a worker that has always had a larger shard can draw advice to restart, if its task also has a constant input or result that is larger still. | `test_a_larger_shard_shows_beside_something_constant_*` | Only a shard that grows can be told from the constant. |
| On a crowded host, a worker that sleeps in many short calls can be said to lack a core, with advice to move it. When all records move to one rank, the verdict is `unexplained`, not `skew`. | `EXPECT_OPEN_BUG` 332, 335 | |
| Batches that grow by more runs in a step, as in gradient accumulation, can page if they grow over eightfold, or if a stage that runs once a step counts records too. | `OpenBug.BatchesThatGrowByVeryManyRuns*` | A wider rule gave false all-clears. |
| Coordinators that overlap or die unheard, and reuse blocks, can leave a running process listed for as long as it runs. After a coordinator's clock jumps forward, a process that left around the jump can be listed and accused. | `sim_open_1102_*`, `sim_open_1104_*`, `sim_open_1110_*`, `Attend.NorIsItOwedIfItsProcessHadFinished` | Both fixes that were tried gave a false `complete`. |
| A PyTorch job pages if one rank saves long checkpoints by other means than `torch.save`. | `OpenBug.ARanksOwnCheckpoint*` | That time counts as `script code`, in which the rank seems slow. No fix has been tried. |
| A worker whose tasks have always taken seconds, and far longer than the others', pages instead of being `standing`. It can do so again after `holdup accept`. | `EXPECT_OPEN_BUG` 1196 | No fix has been tried. |
| If a link is cut just before a process's first hello, and SIGTERM then stops it, the late hello has it listed as `silent` for a minute. | `Outage.AHelloThatComesAfterItsSourcesStopRevivesNothing` | Peers would have to remember stopped processes. No fix has been tried. |
| On a coroutine's stack, or over 1 MiB deep in a thread's, stale data can look like a call of `exit`. `holdup_end` is then ignored, and the worker seems to hang. If that stack is an array within the thread's, and ends in a dummy address, the job can crash instead. | `ExitDetector.DataDeepInAStackIsNoExit`, for the first | Unwinding tells them apart, but can crash on such a stack. |
| A job's first checkpoint is called `stopped`, though it does not page. So a training job that hangs in a new operator pages up to five minutes late. | `OpenBug.AJobsFirstCheckpointIsAStop` | Calling it only a lead confirmed real faults late. |
| In a job with checkpoints and no outputs, a hang is confirmed late. Slow machines that draw a checkpoint out are called a slow stage. | `accuracy_open_964_*`, `accuracy_open_965_*` | |
| Six peers do not keep up with 2,000 jobs. A fleet with too little CPU goes on publishing, but its reports can be a minute late, and events go unacknowledged. | none | It needs faster code or more peers. |
| A SIGTERM from `pthread_kill`, or from `raise` in native code that is not linked with `libholdup.so`, reads as a crash. So do [some other stops](../../src/client/README.md#signals). Exit with 143 instead. | `test_a_sigterm_to_one_thread_is_no_crash` | A handler in the library sees them, but lets the job's other threads run on. |
| After `holdup_open`, a standard stream that the job had closed looks open to `fcntl`, and `open` does not return its number. Use `dup2` or `freopen`. | `test_a_closed_stream_is_reopened_under_its_number[on]` | Freeing the number again closed a job's own log. |
| A job that has changed and restored the action of SIGTERM, takes its own SIGTERM with `sigwait`, and crashes within half a second reads as stopped. So does one that crashes within 0.1 s of taking a real stop in that way. | `test_a_crash_just_after_sigwait_is_never_a_stop`, a race | |
| For about 20 s after an outside system has recovered, a few seconds of slow wake-ups can be confirmed as the same fault. | `EXPECT_OPEN_BUG` 1200 | Forgetting it sooner hid faults that have short breaks. |
| A noisy host that slows the job for some seconds is confirmed. One that is over twice as slow, or slow for 6 s, can draw advice to restart. | `accuracy_open_331_a_deep_spell` | Higher thresholds trade false findings for misses. |
| About 2% of new faults get no right lead in 10 s, and some get the wrong cause. | `accuracy_open_335_*`, `accuracy_open_67_quick`, `EXPECT_OPEN_BUG` 69 | |
| Ranks that all hang in different calls name no rank. One worker's hang in a farm of tasks takes 32 s to confirm, and a driver's first pause is called `starved`. | `EXPECT_OPEN_BUG` 339, 341 | |
| An MPI rank that polls while its other threads work is not diagnosed. Under `MPI_THREAD_MULTIPLE` it can draw a false `starved` or `slow_link`. | `test_polls_beside_another_threads_work_are_not_called_waits` | |
| A PySpark program that fails over 5 s after `stop()` seems to have ended, as it usually does before Linux 6.15. So does an mpi4py rank that calls `sys.exit(1)`, or raises and calls `MPI.Finalize` in a `finally` block, until the others finish. | `test_a_rank_that_raises_is_missing_while_the_others_go_on[status]` and `[finally]`, for mpi4py | Two ways of watching Python's exits were undone, as each harmed healthy programs. |
| A key's share is off if a filter changes by under twofold while its records queue. | `EXPECT_OPEN_BUG` 345 | |
| In Spark a round of one task can be called skew, and in Dask skew can get a wrong verdict. A slow link inside a collective names no rank. | `EXPECT_OPEN_BUG` 338 | That the adapters slow a job by under 2% has not been shown. Short Spark queries took 13% longer, and very short Dask tasks with keys of their own about 60%. |
| A job that outgrows its link in steps sheds only after about 11 s, and its reports are that late meanwhile. `feed` loses events, and says so, if a trace is too heavy for longer than the grace. | `EXPECT_OPEN_BUG` 624, for the first | |
| While several peers fail at once, a large job may shed with no overload. As an overload begins in a fleet, reports can be over 10 s late, and the recovery can take over 40 s. | `sim_open_943_late` | |
| A wiped peer of a fleet can take many minutes to be ready. | `Fleet.AWipedPeerIsReadyInSecondsHoweverLongTheHistory` | |
| A drain is very slow if every sync is, and does not end if the disk hangs while a pin is being written. In an idle cluster with full report budgets, a peer whose disk has failed is never drained if the others have restarted or a new peer has joined. Stop it and remove it instead. | `*.ADrainEndsThoughAllSyncsAreSlow`, `EXPECT_OPEN_BUG` 1015, 1198, 1262 | Other pacing of the copies did not help enough. |
| Nothing waits for a second launch beside a job whose workers all run, and a process that starts and exits during an outage is in no report. The first is named later under `missed`, and the second says so on standard error. | | No design can list a process that nobody has heard of. |
| A job whose workers start in different seconds begins with partial reports, which list the workers that have not started. | | A late start [looks like a process that nobody has heard of](../late-starters.md). |
| An export that needs over half of `--segment-bytes`, and is read more slowly than new events come, fails and says why. | | Raise `--segment-bytes`, or export less. |
| Three founders that were all replaced, and start again on empty disks where no member reaches them, run a cluster of their own. | `Identities.RetiredFoundersThatNoMemberReachesFoundNoLedger` | No fix is possible. |
| Reports are late while a backlog clears after a pause, and on cores that peers share with jobs. | `Backlog.AFaultThatBeginsAsAnOverloadEndsIsReportedInTenSeconds`, `shippers_share_the_peers_core` | A cluster that is catching up must not shed. |
| As an overload begins, a small job beside it can be answered 7 s late. While a job sheds 700 ms of each second, a fifth of its faults are missed. | `accuracy_open_337_*` | Small jobs need priority at intake. |
| The page does not join operators that hand records to each other inside one worker, except in Flink. | `test_every_operator_of_the_demo_job_is_joined` | The events do not say which follows which. |
| After all peers have died, reports can wait a further grace, and more can be partial at peak load. | `*_dead_for_a_minute`, outside CI and not marked | A fix left missing workers unlisted, and was undone. |
| Each holder applies the limit on a slice's events by itself. If one is slow, up to half as many again can be acknowledged. | `test_a_slice_past_the_limit_is_refused_before_it_is_acknowledged[3]`, a race | The holders share no count. |
| Where `pidfd_getfd` is not allowed, removing a ledger member that cannot be reached can hold reports up for several seconds. | none | The wait is inside etcd. |
| A slow network can be named as the one link of it that is in use. Without vital signs, a receiver that stops can be called a slow link. The advice says so. | `EXPECT_OPEN_BUG` 32 | The events are the same. Rules that chose the other way broke more than they mended. |
| A loss of under a sixth with no suspect becomes the usual. More work that nothing counts is called a slow worker, with `machine_unsure`. | `OpenBug.ASmallLossWithNoSuspectBecomesTheUsual` | Give runs their `records`. |
| A job that a crowded host slows pages. | `bench/flink/soak.py`, outside CI | It has not been repeated on a quiet host. |
| Healthy MPI ranks can draw leads for some seconds, in a program of unlike phases or on virtual cores beside busy ones. | none | A lead advises no restart. |
| Input that slows over half an hour or more gets all-clears if it has no backlog or timestamps, as in Flink without `pendingRecords`. | `NoBacklog.NorIsOneThatSlowsOverFarLonger` | It needs a measurement that Flink does not have. |
| In Flink, a service that hangs before a TaskManager has had any answer from it is unseen until requests time out or the queue fills. A subtask whose requests were always slow can hide another, and pages if they take several seconds. | `test_a_service_that_hangs_from_a_task_managers_first_request_is_late`, `EXPECT_OPEN_BUG` 1003, 1122 | |
| The reports of each second of a Spark event log can call a healthy stage slow, and those of a short profile can miss a slow rank. | `EXPECT_OPEN_BUG` 346 | Go by the summary of the whole file. |
