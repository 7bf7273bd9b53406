# A gate of twenty minutes

## The problem

At 91d9e291, `scripts/test` took 50 minutes on 32 cores and had failed two of its last five runs, mostly on timing. Its stages ran in turn. Seven builds ran at once with no bound on memory, and the demo's build alone took an hour of CPU. A study estimated where the time went, and proposed most of what follows.

All figures below are from a 32-core machine that eight other builds shared, at a load of 50 to 100. So CPU seconds are somewhat high, and wall times mean little.

## Compiling

One unit of eight files took this many seconds of CPU:

| flags | `src/peer` | `tests/peer` |
|---|---|---|
| only the syntax | 10 | 12 |
| `-Og` | 19 | 23 |
| `-O1` | 23 | 30 |
| `-O2` | 29 | 39 |
| `-O3` | 31 | 45 |
| ASan and UBSan, `-O0` | 40 | 47 |
| ASan and UBSan, `-Og` | 41 | 50 |
| ASan and UBSan, `-O1` | 60 | 77 |

- Ten seconds of each unit go to parsing the same headers, and more to instantiating the same templates. So units of 16 files are now the default in every build. All 16 files of `src/peer` take 47 s. `scripts/build` took 22.0 minutes of CPU from a clean clone with an empty cache, and its largest compiler took 1.6 GB.
- I expected `-O2` to save much against `-O3`. It saves 7%, so the product keeps `-O3`.
- Under sanitizers, tests' own files use `-Og`, which saves a third. `-O0` saves no more. The product's files stay at `-O1`, as the simulations spend their time there.
- Units broke two things that replace one file's object at link time: `scripts/simulate-mutants` and `test_clang.py`. Both are mended.

## Sharing the machine

| option | why not |
|---|---|
| Phases in turn, as the study had | The real processes mostly wait: the Python tests took 75 minutes of CPU in 167 minutes of their own time. The cores would idle, and each phase would have a tail. |
| A fixed `-j` for each build | The builds differ in length, so the last would have a third of the machine. |
| One Ninja file over all builds | `build/` could then not be built by itself. |
| A pipe of tokens, as in GNU Make | It has no priorities, and a killed compiler loses its token. |
| pytest-xdist with more workers | Its groups ran 118 MPI tests in turn. It has no weights and no network for each worker, and cannot share a limit with the builds. |

So one small scheduler in `scripts/runner/` has two pools. Compilers, clang-tidy and simulations take a slot each and run at idle priority. A compiler asks for its slot over a socket, from ccache's prefix, so a cache hit takes none. Real processes are let in by the cores that they usually keep busy, up to 85% of the machine, and the idle work gets what they leave.

Two things I had wrong:

- Priorities only hold within a session where the kernel groups tasks by session. So commands get a process group and not a session.
- On the shared machine, idle priority starved my own compilers beside everybody else's `nice 19`. That does not matter on a machine that runs only the gate, but the gate is slow beside other heavy work.

I considered a PID namespace for each process of tests, to clean up for certain. Open MPI and the JVM name files in `/tmp` and `/dev/shm` by process ids, which would then collide. So there is only a network namespace, and the process group is killed at the end.

A CTest test's pass is kept by a hash of its program, `libholdup.so`, the tests' data and the installed packages. A clang-tidy unit's pass is kept by a hash of all that it includes. Python tests are never kept, as nearly all run `holdup`.

## Steadiness

I ran all Python tests once through the new runner, with 7 jobs on 5 cores that other builds also used. That is harsher than the gate's own conditions. 1,106 passed. Nine failed because that copy lacked the releases' samples or the new version. The other three:

| test | cause | now |
|---|---|---|
| `test_promtool_accepts_the_metrics_and_the_rules` | It relied on an earlier test of its file having waited for a confirmed finding. | The fixture waits. |
| `test_columns_are_written_without_a_misaligned_load` | Units, as above. | Mended. |
| `test_an_incident_outlives_its_raw_events` | Its job of 1.4 million events a second fell over 6 s behind on starved cores, with peers' loops stalled for 0.95 s, so the stores never filled. | Unchanged. It and the other floods now count as a whole core. |

**What still depends on real time.** The explicit limits and the live verdicts have moved. But real peers have a real grace of 6 s, so a test that expects a complete report fails if its job gets no core for that long. `test_found_lives.py`, `test_early.py` and `test_old_answers.py` also place their steps by the clock, with margins of 0.1 to 4 s. Some MPI tests compare CPU times. They stay in the gate, as nothing else there covers them on real processes, and they passed in the run above.

## What was and was not run

| run | result | CPU |
|---|---|---|
| `unit`, on 91d9e291's programs | 2,449 passed. A second run took 1.7 s. | 38 min |
| `e2e` and `faults`, as above | 1,106 passed | 80 min |
| `asan`, stopped about two thirds of the way through | 1,837 passed and none failed. A shard of `peer` takes 90 to 150 s. | |
| As a user without root or `micromamba`, on two cores, stopped early | 216 passed, 129 were skipped with a reason, and none failed. | |
| The same user, on the tests that need an engine or root | 150 passed. One failed, as that copy's program still had the old version. | |
| Samples of the soak | `live` 8 of 8, `seeds` 60 of 60, `faults` 2 of 2, `releases` 4 of 5 | |

I feared that inline functions from the tests' `-Og` objects would slow the simulations under ASan. With the libraries linked first, five cases took 4.0 s against 3.9 s, so they do not.

The failure in `releases` is new with 91d9e291 among the releases: after an upgrade, the old library's run expired less than 60 s after it was last heard. It was not traced, and the test is unchanged.

The stage `tsan`, clang-tidy over all code, the soak's `timed`, `tsan`, `files`, `fuzz` and `drills`, and any whole run on 32 quiet cores were not run for this entry. The sums of CPU suggest about 16 minutes from a clean clone and about 6 after a change to the peer. Those are estimates, and so are the minutes that `scripts/test` announces. The lengths in `lengths.tsv` came from starved cores. I scaled those of the engines' tests by their CPU time, and copied TSan's from ASan's.

## Where each check went

`gate-lists/` has the names of the tests at 91d9e291, and in the gate and the soak at 147374ae. Each `sim_KIND` is now several tests named `sim_KIND_from_SEED`. No fault scenario's limits, timing, workload or seed changed. `upgrade_faults.py` takes the last release, which is now 91d9e291.

The tests that are in neither later list were removed by other changes: 37 in `test_library_stops.py` with the guesses about how a process ends, `sim_open_1183_full_disk` with its bug, and one case of `test_replay_says_what_differs` was renamed with the engine.

**Only in the soak now:**

| tests | part | what the gate has in their place |
|---|---|---|
| `test_the_demo_finds_its_straggler`, 6 | `live` | Each demo's job starts and its events arrive. The plain demo's exit status agrees with what it prints. |
| `test_flink_clues.py`: the hot key, the slow line, the two services | `live` | `test_the_events_have_the_key_the_line_and_the_service` |
| `test_a_slow_fetch_is_named_with_neither_a_backlog_nor_a_watermark` | `live` | The events of a slow fetch, in `test_a_slow_fetcher_waits_for_its_system_and_the_other_sources_wait_on_it` |
| `test_reports_after_a_rest_come_within_ten_seconds` | `live` | The simulation's limits on delay after a rest |
| `test_real_faults_*`, 3 | `live` | The same two faults, recorded, and graded in every window with no skip |
| `test_upgrade.py`, `test_full_stores_of_the_last_release_*`, and the releases' versions | `releases` | `test_stored_releases.py`, on a crashed cluster of each of the five releases |
| Under ThreadSanitizer: the seeds, and the cases of `accuracy`, `analysis`, `assembler`, `cost`, `early`, `formats`, `fuzz`, `holder`, `imports`, `peer` and `segment` | `tsan` | They still run under ASan. |
| The optimised build, file by file | `files` | The build in units, which is now also what ships |

**In both.** The gate makes every other assertion of these tests, and the soak makes all:

| test | only in the soak | new in the gate |
|---|---|---|
| `test_clues.py`, the Python job | The verdict's key, line and service; the key in reports | The key and the stack with its service, in the events |
| `test_dask.py`, the installed adapter | The slow worker and its line | The line in a sampled stack |
| `test_example_is_diagnosed` in C++, Python and Java; three tests of `test_install.py` | The slow worker | The records of each worker's runs |
| `test_flink.py`, the straggler | The verdict, its evidence, and `blocked` | The source's wait on the straggler |
| `test_spark.py`, the packaged plugin | The slow executor, the partition and its line | The key and the line, in the events |
| `test_lammps_straggler_is_named` | The rank | LAMMPS's operators, and the rank's process |
| `test_it_names_a_slow_loader` | The verdict | The rank's wait for its loader |
| `test_a_second_launch_is_refused_until_the_first_is_gone` | The straggler | |
| `test_a_wait_in_a_chain_is_for_the_system_of_the_operator_that_waits` | The share in the first 3 s | It waits for that share |
| `test_mpi.py`, two tests of polling | The lengths of the waits | That the waits are there |
| `test_early.py`, one; `test_found_lives.py`, two; `test_a_store_that_is_too_small_still_lets_reports_go_on` | A limit on a delay | The last waits for the report |
| `test_the_real_job_makes_the_events_that_it_is_asked_for` | The rate | |
| `ForkGate.AForkDoesNotWaitForANameServer`, `Closing.TakesNoLongerThanItIsTold` | A limit on time, in the part `timed` | |

`test_mpi_harmless.py` launched a job up to three times if `mpirun` itself crashed or hung, which it can after a rank's abort. The gate launches once. If the launcher dies, it then requires only that both runs failed. The soak keeps the three launches in `test_fatal_errors_end_the_program`.

The seeds are the same, in tests of 15, or of 3 under sanitizers. Each test plays its first seed twice, so more seeds are checked for determinism than before.

The soak also has what no gate ran: fresh seeds, every fault scenario with its own limits, fuzzing and the drills. Its threshold for seeds is 99.5%, as 30 of 8,750 failed at the last check of 91d9e291. The 95% for live tests is a choice, and not a measured rate.

## Seeds that change their stories

The gate's 1,400 seeds are fixed, but any new call or timing gives each another story. So they are fresh seeds after most changes to the peers, and fresh seeds fail about twice in a thousand. Two such changes brought five failures: four were faults of the product, two of them breaches of the third promise, and one was the simulated operator's. They were worth finding, but a change to the peers needs time after it for that.

`holdup synth` exits with 1 if it recorded late, and five tests of other things required 0. They now accept both. Real processes also get 70% of the cores in place of 85%. With that, a run from a clean clone on 16 cores had no failure from starvation. It took 32 minutes and 469 of CPU, and one test of the page failed, on what reads as a race between a search and a link.

`test_a_reopened_worker_whose_process_exits_in_an_outage_is_listed` failed once in a later run. Its stored reports were right: the worker was listed from the second in which it had opened again. That second came four later than the test had assumed, apparently because the peers were slow to die. The test now waits for the next window if that happens, as a second reader proposed.

## Failures by chance in CI

The first two were traced in [the unlanded work](unlanded/teams-and-history.md), and their fixes are ported. The other two that CI met were the product's: 1610 and 1836.

**Nothing was evicted.** `synth --virtual` takes its seed from the clock unless it is given one. The test's five faults came 2 s apart on one host, and the judge joins such faults into one incident, as it should. Ten seeds gave two to four incidents, and three fit in the quota.

**A stack lacked its line.** A sampler reads a thread's stack and then asks the kernel what the thread is blocked on. A thread that moves on in between gives a sample with the stack of one call and the address of the next. This is by reading. Verdicts rest on many samples, so the product is unchanged.

| test | change | why it is as strict |
|---|---|---|
| `test_the_latest_pins_outlive_every_disk` | It has a seed, its faults are 4 s apart, and it waits for the job's last report. | It keeps every assertion, and also demands five incidents. |
| `test_the_events_have_the_key_the_line_and_the_service`, `test_an_elastic_python_job_shows_a_key_only_if_asked` | The service withholds its answers, and the sample is of a worker that is known to be blocked. | Each still judges one sample, chosen by its address alone. |
| `test_an_incident_outlives_its_raw_events` | It waits for the last report before it lists the incident. | The incident's end is bounded, and can now only be later. |
| `test_a_fed_trace_is_judged_as_analyze_judges_it` | It waits for the gauge of workers while the trace is fed. | It demands the same series and value. |
| `test_a_rank_that_finalizes_amid_an_exception_*` | It waits for the first report that lists anyone, as the rank's close and its exit may fall in two windows. | It demands the same list, by the window in which the launcher exited. It no longer forbids the earlier report. |
| `test_workers_that_fall_silent_are_listed_with_their_host_and_replay` | It looks for the loss only after the complete report that it waited for. | It demands the same list. |
| The virtual jobs of some twenty files | They have `--seed=1`. | No assertion changed, and no fault scenario was touched. |

**A shared compiler cache can hold a wrong object.** ccache hashes a file, and `scripts/runner/slot` then waits for a free core before the compiler reads it again. A header that was edited in that wait gave an object with the new layout under the old hash, and another checkout's program crashed in `free`. The gate now has ccache compile the text that it hashed.

## A wait that never began

`test_a_wait_for_a_small_message_names_it` failed once on a full machine: rank 0 had no wait for message 9, and had one for 10. Rank 1 slept for 50 ms from its own leaving of the barrier. If rank 0 has no core for that long, the message is already there and there is rightly no wait. That is the cause by reading, and was not reproduced. Rank 1 now sleeps from the arrival of rank 0's message, and for half a second. The assertions are unchanged.

## Twenty events that were all

`test_a_worker_that_returns_as_the_peers_restart_is_listed` wanted over 20 events of the returned worker, or its listing. Since restarted peers keep their seats, the report is complete, so the count decides. The worker has 50 a second, and opens only once three peers have died. It failed once with exactly 20, which is what an opening 0.6 s into the window gives. The process now tells what it recorded, and three reports must each have all of that or list it. The faults and their timing are unchanged.

## A lane that was not yet full

`Handshakes.AQueueOfThemHoldsUpNoConnectedCaller` failed once, as the newcomer was served at once. The test queued work to block the lane's threads, and did not wait for them to take it. The lane serves first whoever has least running, so a thread that woke late took the handshake. The test now waits until all are blocked.

## A test process that was killed from outside

One pytest process of `test_readers.py` died 18 s after its start with nothing in its log, while a cluster of its own was starting. No test of that file signals anything then, and the kernel logged no kill for memory. So something else signalled its id or its group. Ids wrap at 32,768 here, and other work was alive on the machine.

Reading every `kill` of the tests found one real hazard. Spark's and Dask's harnesses killed a process group up to 20 s after its leader had been waited for, and each pytest process leads a group. `kill_group` now leaves an id alone that has been given out again. **That is probably not this failure:** no Spark test ended within 8 s of it, and the Dask tests that did use another harness. The cause is not known. The runner did not record the signal, and now does.

A namespace of process ids for each pytest process would rule out kills between tests. It was not tried, as it changes what the launcher's tests see.

## A member that had not stopped yet

`Supervision.RecoversThoughALearnerIsAheadOfBothVoters` failed once in its own setup: the frozen member had the entry that it was meant to lack. That entry's commit normally times out, and this time it returned within 0.25 s. `kill` returns before a process stops, and its other threads run on until one has taken the signal. `freeze` now waits for the kernel's word that all have stopped, in the six places that assumed it. No assertion changed. The failure was not reproduced.

## A message from a worker that had not begun

`test_binding_delivers_every_kind_of_event` failed once, as its report also listed worker 1. The test had worker 0 receive a message that nobody sent, and opened worker 1 afterwards. The stored events show a slice's boundary between the two, 2 ms apart. A message from a worker with no life in that slice means an unrecorded process, so the report was right. Worker 1 now begins first, and sends the message. A pause across a slice's or a window's end, at each of four places, was tried with both forms, and gave the same failure with the old one. A window may also end before a worker is opened, so the test now takes the report that counts the dropped events, and not the first that lists anybody.

## A cell that had joined and did not serve yet

`test_a_cell_joins_a_running_cluster_and_a_launcher_finds_its_job_there` failed once, as all six jobs went to the first cell. They began as soon as one peer said that the second had joined, a third of a second after its ledger first had a quorum. A cell gets no jobs until it serves, and each peer learns that for itself, once a second. The test now waits until all three see it serve. Its jobs and assertions are the same. The cause was found by reading. The draw is also weighted by each cell's room, which was not recorded.

## A flood that two seconds did not deliver

`Program.AStaticJobEndsWorkersThatAreStillRecording` failed once under ThreadSanitizer, after 2.8 s, as the busy worker's end was not delivered. Its thread records as fast as it can, and a static job flushes for only two seconds, so the test asserted the speed of real cores. In the gate that thread now records once a millisecond. Where real times are asserted it still floods, and the assertions are the same in both. The cause was read from the times, and not reproduced.
