# The last check

Everything ran on one 32-core virtual machine, side by side, so no check had it to itself. The checks led to three more fixes, and most were not repeated after those:
[the give-up](a-give-up-that-fell-short.md), [the grace after a restart](a-grace-after-every-full-restart.md) and one line of the C++ wrapper. The testers are models.

## Recorded load

A tester who had written none of the code built a recorder and a checker. Peers were killed, paused, cut off, restarted and lost power, while workers ended, reopened, crashed and were relaunched, and an operator drained, replaced, exported and restored.

| at | campaigns | faults | reports | acknowledged events | outcome |
|---|---|---|---|---|---|
| 5aa9f38 | 45 | 511 | 37,206 | 360M | 35 passed. Six failed by two bugs that were then fixed, one by the harness, and three fell far behind while we ran seeds on their cores. |
| 30e5071, by a second tester | 18 | 235 | 8,571 | 235M | All passed. |

No acknowledged event was lost, no report was revised, every replay gave the same bytes, and no peer ended by itself.

The second tester found six of the checker's excuses wider than the promises, narrowed four and checked the records again. One campaign then had three `complete` reports that omit a replaced run, which closed during a storm of crashes.
The cluster could not know that it had gone on, but the manual does not quite name that case. That tester also found:

- After all peers are killed, a new run can take over within 0.1 s, and about 15 s of the old run's backlog is refused and listed. It showed in 3 of 36 jobs with a finished process. By reading, restarted holders have heard nobody, so the job seems quiet.
- A new run of 11 s that waits behind the old one's backlog gave up in its close after 8 s, with no report, in 11 of 32 jobs on crowded cores. The manual states the 8 s.

## Fault scenarios

All but the 24 quick ones, which CI plays, ran with their time limits, on commits from abfaa53 on. The light ones ran three at a time on four cores, and those that want the whole machine had six or ten. These failed:

| scenario | failure | afterwards |
|---|---|---|
| `quarter_dead_for_a_minute`, its lock-step twin, `peak_dead_for_a_minute` | Backlogs took 15.3, 17.4 and 103 s. | [Open](a-grace-after-every-full-restart.md). With a fix that was later undone: 5.9, 9.6 and 49.6 s. 5e0184b took 58.9 s for the last on the same cores. One run after the fix, on six cores beside a build, took 17.3 s. |
| `cut_off_member_removed` | Reports took 5.7 and 3.9 s in two runs, against 3. | [Bug 47](47-56-the-ledger-stops.md), open. |
| `peak_paused_for_a_minute` | The backlog took 73 s on ten cores, against 60. | Not run again, and not explained. |
| `disk_lost_after_draining_all_founders_together` | It waited for 404, where a fix had rightly made the answer 410. | The test was mended, and passes. |
| `more_finished_jobs_than_are_remembered`, `forgotten_job_outlives_every_disk` | They waited 3 s for a last report, which now takes 6.3. | They wait 9 s, and pass. A second reader accepted this change and the one above. |
| `pin_outlives_a_large_job_while_reports_are_late`, `one_job_too_many`, `many_jobs_make_up_for_a_pause` | One partial report; reports 14 s late; a backlog of 49 s. Each shared four or six cores with other runs. | Unchanged, each passed once on ten cores. The last took 9.0 s there, and 11.7 s with 5e0184b. |

The soak passed: 30 minutes, 118 faults and 1,817 reports, all complete. So did the four `upgraded_*` scenarios and both `kept_through_upgrading_*`, at 3.6M events a second.

Three scenarios had been stale, and one fix had a regression, for as long as nobody played them. The long scenarios should have been played after each batch of fixes.

## The first testers' scripts

At 9203e76, whose last fix was later undone, 110 of 116 passed.

| script | outcome |
|---|---|
| `replaced_run_never_returns`, `campaign` | Fail only because a job's last report takes 6.2 s. |
| `relay_and_reopen_false_conflict`, `cut_off_peer_pages_lag`, `one_give_up_loses_forgotten_jobs` | Prove nothing, as they do not wait for that report. With a wait added they passed on earlier commits. |
| `documented_firewall` | Fails, as it opens the old manual's ports. `behind_the_documented_firewall` tests the present ones. |

## Seeds

| kind | build | played | failed |
|---|---|---|---|
| plain and `--lives` | while the last fixes were made | 96,400 | 12, each fixed or given an expected failure |
| the same | 247d75c | 29,000 | 3: two are mended, and one is open |
| `--upkeep` | a57e164 | 20,000 | 3, [all open](a-rescue-that-was-outrun.md) |

## The rest

- The tester of the operator's tools followed the manual's deployment, upgrades, backups and recoveries, but for `apt install` and systemd. One step lacked the words "again if it exits with 2", and now has them.
- Ten minutes of fuzzing found nothing in any of the six targets. The scripts of the races never failed, but only two of the eight reached ten runs; five had seven or eight, and one had one.
- In twenty healthy minutes, four Flink jobs had no finding. `hpcc` advised a restart in 23 reports and LAMMPS would have paged, both while builds could use their cores. See [the judge](judge-fourth-round.md).
- [What the fixes cost](what-the-fixes-cost.md) was measured on another, idle machine, before these three fixes.
