# A second reading of 0.7

A model that wrote none of these changes read the difference between ab6f0911 and 0.7. It ran nothing, so every finding here is by reading.

## Tests that were changed or removed

Two changes were looser without a sound reason: the admission test that chose its seed, and the wait in `--chores`. Both have since been undone, and the admission test's lower bound is an expected failure (2112). No expected failure of 0.6 was removed or made less strict. No seed of `simulate` was dropped or replaced, though the changes to the peers give each another story.

### Fault scenarios and simulations

| change | finding |
|---|---|
| `Admission.KeepsTheAdmittedJobsOnTime*` became `FullAdmission.*`, and plays the first of seeds 1 to 8 that admits eight jobs. | **Looser, and its seed changed after it failed.** Seed 1 now admits six. What it demands after the peer's loss is the same, but the lower bound need hold in only one run of eight. By its author's count, the old test failed at about half of all seeds before this change too. A later check fails at one or two seeds in ten, and nobody has traced that. Both should count as open bugs. |
| `two_holders_restart_at_once` allows no partial report, where it allowed three. | Stricter. Its timing and workload are the same. |
| `control_every_member_restored_from_a_backup` kills the fourth peer and gives it up. | **Its steps changed**, as the old ones demanded bug 301. It adds a demand for the wait, and keeps the refusals' times and `revised`. That the peer goes on refusing once the ledger has passed its own head is now shown only after its restart. |
| `--chores` takes backups in a random order, adds and removes peers between them, and starts one late. | **The workload changed**, and is harder. There is a new check that no job forgets its past. Reports that only a since removed peer's backup had are not demanded. |
| `--chores` waits 10 s between Healthy and its check that all peers have the backups' reports. | **Looser, and no reason is given.** The check used to be made at the moment of Healthy. The wait is for the new check, and can come last. |
| `Fleet.AWipedPeerIsReadyInSeconds*`, an expected failure, has 300 s of history in place of 150. | **The workload changed**, and the limit is the same. It is stricter, and keeps bug 330 in view. |
| `Pair.ARestartedHolderTakesNothing*` is removed. | It demanded the rule that caused bug 1833. `Restarts.*` check what that rule was for: no seal rests on a forgotten fence, and a boot takes nothing before it has enrolled. |
| The mutant "the restart rule: no writes" became "no older seal". | It follows that rule. The other changed mutants only follow the code's wording. |
| The oracle's `is_reused` also covers a block that is given out after its adoption was dismissed. | Looser, for a sound reason: the coordinator has then broken its own rule. It excuses a listing, and never a `complete`. |
| The simulated operator also dismisses a process whose dismissal was filed only in given-up windows. | Looser, for a sound reason: the cluster cannot know of that dismissal. The reports before the order are judged as they were. |
| `is_shared` and `has_failed` count only exits before the seal. | Stricter. |
| An operator's dismissal counts only from the window in which it was given. | Stricter, but for the 0.1 s that clocks are allowed. |
| An expiry needs a successor or a later launch, and a coordinator counts only in windows in which it speaks. | Stricter. |
| `check_messages` has an allowance of at least 0. | The rule is new since 0.6, so nothing is looser than it was there. |
| The simulated network asks `is_for_any_peer`, and `Network.UnderAnotherName*` tries three types. | The first follows the product. The second is stricter. |
| `roster.pml` lets a coordinator cease to state a dismissal. | It has more behaviours, the same assertions and another mutant. |
| `CopiesInTurn.ThatStartAfterBeingGivenUp*` lets job `new` have reports after the late copy's last. | Looser, for a sound reason: that end was bug 1961. The earlier reports are compared as before, and the whole chain must link. Nothing says what the later ones must hold. |
| `Fleet.GoesOnWithoutAReport*` wants the last surviving report to be named. | The old demand was bug 1832. The new one is as exact. |
| `Recovery.*` expect `go_on_alone` and `stay`. | The same log goes on in each. The case of five is stricter, as every attempt now has one right answer. |
| `Supervision` does not compare the value of `restored`, and the harness copies a peer that has no etcd. | As strict. The key must still exist exactly when it did. |
| `Arrivals.OneCopyIsEnough*` and `Versions.EachGetsTheFlags*` have fuller fixtures. | The assertions are the same. |

### Real processes

| change | finding |
|---|---|
| Some twenty files give their virtual jobs `--seed=1`. | The assertions are the same. Those jobs no longer vary between runs. No fault scenario is among them, but `test_retention.py` and the Kubernetes job are. |
| `test_the_latest_pins_outlive_every_disk` has its faults 4 s apart in place of 2, and runs for 37 s in place of 29. | **The timing and seed changed.** The old test was wrong, as the judge rightly joins such faults. It keeps every assertion and also demands five incidents. |
| `alert_for` says "none" only once the last report is indexed. | Stricter. |
| The two tests of a blocked stack withhold the service's answers. | As strict for the stack. They no longer sample a thread that is moving between calls. |
| `test_a_rank_that_finalizes_amid_an_exception_*` | A little looser, as a report may show the rank ended before its exit is known. That report is true. The list is the same, and now has a deadline. |
| `test_focus.py`, `test_page.py`, `test_sparse_numbers.py` and `all_ended` in `test_flink.py` wait for the right report or gauge. | As strict. |
| `test_a_terminals_interrupt_arrives_once` moved, and no longer suspends the launcher. | As strict, unless the command gets no core for 0.2 s. A second signal could then merge with the first, and go unseen. |
| Two new tests of the launcher check only in the soak that its reporter answers within 2 s. | They need quick cores. The gate has lost nothing that it had in 0.6. |
| `test_a_shell_that_succeeds_does_not_hide_a_crash` wants a page. | Stricter. Before Linux 6.15 it takes a page or a warning. |
| `test_a_rotation_is_finished_before_anything_else` | The two lines that it wanted were bug 1805. It checks each step's exact files. |
| `test_upgrade.py` leaves ab6f0911 out of the test of refused libraries, and expects no refused workers of it. | Sound, as that library is accepted. It has a test of its own, which demands every event. |
| `finished_logs` in `test_retention.py` matches any version. | It matched nothing before. It still reads indexes as format 1, and only the soak runs it. |
| `test_replay_says_what_differs` | Only the engine's number changed. |
| `test_mpi`, `test_no_report_is_complete_beside_a_worker_*`, `test_backups.py`, `test_stored_releases.py`, `test_typed_input.py`, `test_install.py` and the Kubernetes job | They only gain cases or assertions. "Two interrupts" runs only in the soak. |

### Units and rules

| change | finding |
|---|---|
| Two `Credentials.APeerRefuses*` tests became one in which such files must work. | The rule changed. The new test wants the very bytes of clean files, for more kinds of file. |
| `ObjectiveTerms.LabelsAreBoundedText` | The old input was bug 1806, and another test now wants it refused whole. |
| `Objective.LatencyThatIsNotTold*` wants the true latency within 0.2 s, and not twice it within 1.5 s. | Stricter. |
| `IncidentLog.OnlyLostTimeCountsAsHarm` | The rule changed with bug 1813, and both sides are checked. Its old input, `unexplained` with `keeps_up`, is no longer in this test. |
| The letter `w` in `tests/api/harm_test.cpp` has no written-off worker. | Weaker by itself. `ElasticEnding.AJobThatCarriedOnWithoutAWorker*` has that story, through the seal. |
| Four tests in `rules_test.yml` also give `holdup_paging_seconds`. | The alerts are the same. The branch for peers that lack this series is gone, and so is untested. |
| `Sampling.LeavesUnavailable*` expects `process_cpu_ns`. | As strict. |
| The new test of a short job's place wants it to count as no job. | It follows a change of the rule, and checks a long job too. |
| The README's budget in `test_manual.py` is 4,000 words in place of 800. | The limit is looser on purpose, as the known issues move there. The test still tries a word on either side. |
| `Segments.*` name versions that are one higher. | As strict. |
| `demand_test.cpp`, `engines_test.cpp`, `objectives_test.cpp` and `vanishing_test.cpp` | Helpers moved, or the file was renamed. |

## Failures by chance

One was found, and it was the product's. While the launcher had lent the terminal, only its witness passed Ctrl-C on to the rest of a pipeline. The launcher killed the witness as soon as the command had died, so the pipeline ran on if the witness got no core in between. That would have failed `test_a_shells_job_reads_and_is_suspended_and_interrupted`. The launcher now waits for the witness's answer first.

## The riskiest changes

For inherited seats, the reading followed a restart before and after a fence and a seal, an empty disk, a job that opens or reaches back after the restart, and a peer that was given up. For restores, it followed the lone log, the rumoured marks and peers, and the roster that reports carry. It found no way to revise a report or to give a false `complete`. These leads are unproved:

1. **An heir acknowledges while it doubts the ledger.** `Admission::status_of` makes it wait only once `restored` is in the ledger. After a restore that nobody has announced, a boot that knows the ledger to be behind refuses fences, but takes segments until that key is written. If a copy has already published the window, those events are acknowledged and in no report. It needs a source that still has such a segment. The fix would be to answer `retry` on the condition that `Fencing` has.
2. **A large elastic job's roster may be lost in silence.** A table of over 256 KiB is not copied. `table_after` then marks the roster as lost only if the last report has a segment. If it has none, the job goes on from the ledger's older roster, as in bug 1961.
3. **The trial on etcd lets files through if it cannot be made.** `try_etcd` only logs a warning after a time-out, or if `/dev/shm` cannot be written. A member can go back to its earlier authorities, but not to its earlier certificate.
