# Verdicts that were open with no test, and rules that did nothing

**Found by** the testers of earlier fixes, of the connectors and of the operator's answers; by a second reader; and by grading random jobs more strictly.
Tests that begin with `test_` are in `tests/e2e/test_found_verdicts.py` or `test_recorded_programs.py`. Each was seen failing.

## False all-clears

| how it showed | cause | fix | test |
|---|---|---|---|
| A source took at most 80% of its input in each batch. The job "kept up" for good. | Each batch ended the backlog's climb, so only the climb between two was seen. | What each batch leaves is followed too. Three rises, of half a batch in all, are a job that falls behind. A climb that ends in a read is a batch, whatever that leaves. | `Batches.AJobWhoseBatchesLeaveEverMore*` |
| Nothing moved, and the idle workers waited with a timeout. The job was `fine`. | Each wait that followed a wait counted as one that had ended, with the length of all so far. So the usual step grew with the stall. | A wait has ended only when work follows it, or if it was a collective. | `test_waits_with_a_timeout_hide_no_stall` |
| Input stopped 40 s after a phase of loading, and the job was `fine`. **Caused by the fix** for `hpcc`'s polling ranks. | Any job that had had a phase was taken to poll. | Only members of collectives that read no records are. | `test_a_job_whose_input_stops_is_starved` |
| A rank stayed out of a collective for good, half a minute after an outage. The job was `fine` for twice the outage's length. | Any second stop could be the habit that the first began. | A stall is a habit only if the first stop was one. | `accuracy_a_hang_after_an_outage_is_no_habit` |

## False pages

| how it showed | cause | fix | test |
|---|---|---|---|
| A job restarted three times, ran well and ended cleanly. It had "failed". | The count of restarts stood for a minute, and with nobody left that reads as down. | An end with no failure or silence since the last start clears it, as it did between generations. | `Kinds.AJobThatEndsCleanlyAfter*` |
| Tasks that each exit 0, with no `run`, were `restarting`. | A launch had finished only if all workers had ended, even those that it never opened. | Those do not count. | `Kinds.LaunchesThatLeaveWorkersUnopened*` |
| A failure was outlived beside a worker that slept or had finished, and the job's end paged. | Every worker had to be at work. | Not one that had rested from 2 s before the failure, unless it is the one that failed. An end that was alone in its slice had also gone unseen. | `test_a_failure_is_outlived_beside_*` |
| The same, with tasks of 2 s that are out of step. **Caused by the fix** for slow wind-downs. | All had to be under 0.8 s into a run at once. | A run that began 3 s after the failure will do. | `test_a_failure_is_outlived_by_long_tasks_*` |
| A healthy farm of random tasks had more work for each result, for over a minute. | Its first two windows were lucky. It was accused before its range was known, and so never learnt that. | A shortfall of results is set against work only after six healthy windows. | `test_a_farm_is_not_held_to_a_lucky_start` |

## Wrong words

| how it showed | cause | fix | test |
|---|---|---|---|
| A cut between TaskManagers was `skew`, and then `starved`. | The subtasks that it spared had thousands of times the records of their like. A subtask was set beside its own past only while the job kept up. | It is too while the job has halted. The verdict is `unexplained`. | `test_a_cut_is_neither_*` |
| A worker "stops for 0 µs at a time". | The pause was the longest delay of a message that woke it, and it polled. | It is at least the link's delay. The words are now a contradiction in every suite. | `SlowWorkers.OneThatPolls*` |

Made-up traces had not shown the cut. Real Flink did at once: four jobs on two TaskManagers, with the packets to and from one data port dropped for 22 s.

## Costs

- A job that crashes in a loop within one generation, records no failure and ends all of its workers cleanly each time, starts its count again at each end.
- More work for each result that begins in a job's first six seconds becomes its usual.
- A job whose waits time out now has a finding in its first long gap, as one whose waits block does.
- Batches that fall behind are named from the fourth, as `unexplained`, and only if records are counted.
- The past has three more fields, at its end.

## Still open

| what | why | test |
|---|---|---|
| A cut that idles half of a stage is `none`. In the SQL jobs it was also `skew` for two or three windows, a deadlock, a slow link or a slow TaskManager. | A sender records a send only while it has credit, so two or three messages are lost. That is too few for an audit while their receiver has other input. By the time that it waits, they are older than the audit looks. Looking further back at every long wait was not tried: healthy jobs would pay for it. | `test_a_cut_that_idles_half_of_a_stage_*` |
| A worker that loops for ever in a new operator is `none`, while outputs are 56% of their usual. | Nobody waits for it, its operator has no past and no like, and under 2.25 times fewer outputs may be less input. No fix was tried. | `test_a_worker_in_a_retry_loop_*` |
| 164 and 173 | As [before](22-34-173-causes-of-wrong-verdicts.md#what-the-traces-cannot-give). The copy of 164's known answer in `tests/data` begins a window later than the original, so the test asks for that window. 169 had its tests. | `test_a_slow_card_*`, `test_the_first_save_*` |
| 69 | The narrow answers need what no event shows: whether a sink that nobody misses is frozen, or what a blocked thread waits for. And a job that works off a backlog is harmed. Of the three answers of the real incidents, only the unnamed database has a test. | `NarrowAnswers.*` |

Leads: a worker that exchanges no messages, works for a moment and then sleeps for good makes "part of the job" halt. Plain seed 9600086 is `none` while one sink of 16 has no outputs behind a dead link.

## The grader

In a job's own outage it excused every finding that named no machine, and any `starved`. Now it excuses `unexplained`, and what would be right if the outage were the fault: `starved` for the whole input, or `slow_operator`
if all workers stand still, with no machine named. On 91 jobs with an outage, the false findings went from 78 to 105 windows for the same reports, before a second reader had that last clause added. Test: `RandomJobs.InAJobsOwnOutage*`.

## Rules that fit one case

Thirty conditions that read as if made for one job were switched off, one at a time, on 1,320 random jobs and most of the hand-written suite. Those that changed nothing were then switched off in the unit tests, and six of them on the recordings.

| outcome | conditions |
|---|---|
| Removed: no verdict changed | An accused network put `skew` last, which never applied and is `credit_diversion` again. Hot keys were no crowd for a mild suspect (applied in 546 jobs). |
| Removed, and put back | Others' pauses are noise only while nobody is named. That changed nothing in 391 jobs, but on 600 others it saved four false all-clears, and cost one wrong machine. |
| Kept: a random job got worse | Seven, each by one to seven windows. |
| Kept: a recording got worse | An instance that its like left behind has no pause: 19 right windows of one recording, though nothing in 228 simulated jobs. One other mild suspect is no crowd: one false all-clear, against five wrong windows in 1,234 jobs. |
| Kept: only a test needs it | Eight. Each of those tests is a plain job. |
| Kept: nothing showed either way | Ten. Most seldom or never apply in simulated jobs, so those cannot speak against them. |

## LAMMPS on crowded cores

`test_lammps_straggler_is_named` had timed out once at a load average of 170. Its scene was played on two ranks, with five other busy processes on each rank's core.
A step then takes as long as the scheduler needs to give every rank a turn. Reports had 270 to 740 events, and the test first waits for one with over 500. The five rivals then only doubled one rank's wait, which all ranks already had:
it was named in 5 of 25 windows, and in none if the ranks yield. So the test needs cores that are mostly its own. It is unchanged, and so is the judge, which is meant to hold back where all wait for cores.

## Against 5e0184b

[Accuracy](../../bench/accuracy/README.md#results) has the table, of first runs. The same simulator and grader were built against each engine. Engine 4's row for round 9000 was not run again.
On the unseen plain seeds, wrong machines, false all-clears and false findings are each under half of 5e0184b's. On the everyday seeds, wrong machines are 3 for 5. The suite stays at 97.2%, short of 99.6%.
The changes on this page moved no count on 660 other random jobs, in the suite or in any recording.

## Twenty live minutes

Four Flink jobs, two of them in SQL, had no finding in 4,900 reports, and their stragglers were named after 2.2 to 2.4 s.

The MPI programs had two ranks, and neither passes the check. Compilers used the ranks' cores during all of `hpcc` and the first eight minutes of LAMMPS. Replays give the same counts of verdicts with and without the changes on this page.

- `hpcc`: 23 reports advised a restart, each for a measured wait for a core. Nothing paged. One report read "2923680x longer per run".
- LAMMPS: no restart was advised, but it would have paged. In its sixth minute it had 10,000 events a second, for about 15,000 before and after.
