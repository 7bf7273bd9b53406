# What the judge's second fixes broke, and errors that lasted

**Found by** the testers of the operator's answers, of the clocks and of the newest changes; by twenty-minute runs of real jobs; and by running 5e0184b beside the judge.
Tests that begin with `test_` are in `tests/e2e/test_found_verdicts.py` or `test_recorded_programs.py`.

## Made worse by earlier fixes

| how it showed | cause | fix | test |
|---|---|---|---|
| A job that never reads its input was `fine` for 32 s. | A job that had done nothing got that long for its first batch. | The grace is gone. A backlog that grows unread is `unknown` from 4 s and a finding from 12 s. | `Batches.AJobThatNeverReads*` |
| A farm that had had another phase hid a slow worker. | Uneven runs excused any worker on a core. | They do so only until the stage's instances have proved to cost the same. | `Passing.UnevenRuns*` |
| `hpcc` was `starved` as a phase tailed off. | Ranks that poll look like sources. | A program of phases is `starved` only if some source receives nothing. | `test_a_phase_that_tails_off_is_not_starved` |
| A healthy farm with tasks of random size paged in 9 traces of 9 (5e0184b: 1). | A second with few results read as more work for each. Slow windows are not learnt, so the past's range was too narrow on that side. | The fast side of the range says how far chance goes. More work that returns gets no head start. | `test_a_task_farm_with_unlike_tasks_is_healthy` |
| Records that got dearer as a phase returned had an all-clear. | A stage was held to its last turn only after two alike. | With records, one is enough. | `test_records_that_get_dearer_as_a_phase_returns_are_found` |
| One tolerated failure made a clean end "failed, and has not come back". | Only a rebirth cleared a failure. | It is outlived if every worker is still at its work 3 s later. | `test_a_job_that_outlives_a_failed_task_has_finished` |
| That fix, as first made, hid a fatal failure with a slow wind-down. | It asked only that nobody had ended, and missed an end in a slice without events. | As above: work must be seen. | `test_a_job_that_fails_and_winds_down_has_failed` |
| One of two equal workers was 199 times slower, for good. | A third worker's only record set the stage's first cost, and the others' first biases kept it. | A stage's first lessons are not taken from an instance that has hardly worked. | `test_one_quick_record_long_ago_is_no_yardstick` |

One of the nine farms still reaches 70 harmed seconds (5e0184b: 303). The other eight stay under 8.

## Older errors

| how it showed | cause | fix | test |
|---|---|---|---|
| A job that was 1.4 times slower had `none` for 347 windows, and now for 4. | The slowness was learnt after six steps, while its test needed eight. | Nothing is learnt while a test gains fast enough to accuse within 32 steps. | `accuracy_slowness_is_not_learnt_while_it_is_tested` |
| A lone server's pauses were a slow network for over 300 windows, and now for 39. | Pauses were seen only beside a like. | A lone instance is set beside its own past. It is still the network until a pause falls in a run. | `accuracy_pauses_of_a_lone_server` |
| Workers that read their mail every 3 s had a slow network. | They were taken to poll. | Old and new messages that are taken together time no link. | `test_mail_that_is_read_now_and_then_is_no_slow_network` |
| Healthy `hpcc` had a finding in 77 of 1,200 windows of a new recording, and now in 11. | More work for a rank needed no harm once a phase had settled. | In a program of phases it has to last, unless the job is slower. The 77 also fell by the other changes here. | `test_no_rank_of_healthy_hpcc_is_accused` |
| One collection in Flink advised a restart. | Two slight windows before it made up the three. | Evidence must also follow the report that accuses. | `Passing.TheFirstReport*`, and a replay of the recording |
| A hot key was `unexplained`. | Any late link took the blame, as if it had diverted the work. | The link's end must have less to do than most. | `accuracy_hot_key_beside_a_late_link` |
| A hot key lost to its own stage, which was 1.2 times dearer. | Only more work ranked as secondary. | So does a stage that is a little dearer. | `accuracy_hot_key_in_a_dearer_stage` |
| A slow network was first a quiet source, and a straggler became a dead link. | A root displaced a suspect that was gross. | It does not. | `accuracy_slow_network_is_no_quiet_source`, `accuracy_messages_that_wait_behind_a_straggler` |

## Costs

- A job whose first batch comes after more than 12 s has a finding until then.
- Beside a worker that is twice as slow, a dead link is named only once it halts something.
- A job with a worker that sleeps or has finished cannot outlive a failure, so it still pages if it ends within a minute of one.
- A restart for a rival, a pause or a collector can be advised one report later.
- On 1,000 unseen jobs, these changes together gave 5 more right windows and 8 fewer wrong ones of another kind, but 1 more wrong machine and 3 more false findings. Those came from one job.

## What failed

- The yardstick was first put down to instances that are kept during an incident. Dropping them changed nothing.
- Waiting up to 32 steps for any test that gains hid a mild straggler, which is named once it has become `standing`.
- A cut between TaskManagers that is called `skew` or `none` could not be reproduced in two made-up traces. A rule for it was written, and dropped as no test needed it.
- In seed 4003428 the verdict names the cut-off worker's link in the direction of its lost credits, and the truth wants that of its data. It is left as `accuracy_open_23_cut_off_direction`.
- The traces of 164, 169 and 173 are as they were. The first misses one window of a harm of 13%. The last misses the two windows after the job's first checkpoint, when it is at full speed.

## Against 5e0184b

[Accuracy](../../bench/accuracy/README.md#results) has the table. Each job's observations were made once, judged by both engines, and graded by the same code; on 30 seeds that gave the counts of `accuracy` itself.
On unseen seeds, wrong machines, false all-clears and false findings are each under half of 5e0184b's. The suite is at 97.2%, and misses its 99.6%.
Two recordings are worse than 5e0184b in one count: the SQL hot key has 15 windows of `none` for 7, with 2 wrong for 14, and LAMMPS on slow cores has 8 false findings for 7.

The everyday grammar lacked three of the causes of gross errors: a lone message, an outage in the job's past, and an instance whose input thins. It now has them.
The second found one more: when all workers stand still, one that was in a run can be accused (`accuracy_open_22_all_stand_still`).
