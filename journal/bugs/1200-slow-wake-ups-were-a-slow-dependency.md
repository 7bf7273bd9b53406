# 1200: Slow wake-ups were a confirmed slow dependency

**Found by** CI, in `test_real_faults_draw_no_mistake_in_any_window`. Three healthy windows had `slow_dependency` on PostgreSQL, two of them confirmed, with the health `slower`.
The judges of 2a8abeb7 and 2611764b say the same of that recording. It came again in one of six runs of the benchmark.

**Cause.** For four seconds the hypervisor took 2 to 6% of each core, and idle cores were slow to wake. The database's calls took 1.4 ms, where 0.6 ms was usual, and the paths behind the outputs became 2.7 times as long.
The judge took that for the job's latency. But a path leaves out how long input waits for its batch. The job's own latency, worked out again from the events, went from 17.5 ms to 21 ms, and its throughput did not change. So the test was right.

`sure_harm` allows for that wait. But a stage whose runs are 1.5 times as long counts as a second measurement, and is credited with the whole harm. Here the calls and the paths measured the same milliseconds.
Links already had a floor for what a wake-up may take, and calls had none.

**Fix.** Take a job that keeps up, has its usual throughput and tells no latency. Where its paths have grown by less than 15 ms, and by less than the time between its outputs, that is no sure harm, and calls of under 15 ms are no new suspect.
`WakeUps.CallsThatTakeAFewMillisecondsMore*` failed before the fix, for one caller and for all. The other `WakeUps` tests show what is still named. Both recordings now have no false alarm.

**Runs.** After the fix, 12 runs of the benchmark had all 96 owed windows right, and no mistake in 120 healthy ones. The judge before the fix raises two false alarms on those recordings.
Three more runs, beside bursts of other work on the cores, had no mistake with either judge, so they say nothing of the fix. No run had as much steal as the one in CI.

**What it broke.** A tester of the fix (a model) slowed a dependency from 0.5 to 13 ms over two minutes, with `dependency_slows_by_degrees_all_clear`, and got only all-clears. The excused windows were learnt as the usual, so the 15 ms moved with the fault.
Now such windows teach nothing, and the excuse ends after 20 of them in a row. `WakeUps.DoNotExcuseCallsThatGrowByDegrees` failed before that.
A second tester (a model) then showed that one quick window began the count afresh, so calls that were slow for 15 s of every 18 were never named (`dependency_with_short_breaks_all_clear`). A quick window now takes only one off the count, and `WakeUps.NorCallsThatAreSlowButForShortBreaks` failed before that.
Two other forms failed the test of degrees. One bounded the paths' whole length, and the other held back only the naming; in both the usual had crept along before the bound was reached.

**Cost.** In such a job, a dependency that slows by a few milliseconds is named 20 s later, unless outputs tell `input_t`. The grades of the 96 traces did not change. Of 400 random jobs, one fault was named or confirmed a window later.

**Wrong guesses.** I first thought that the verdict was true, and that the benchmark had missed the harm because its usual includes the windows that it grades. The job's latency by the second showed otherwise.
The first fix took 15 ms off every rise in latency, which gave an all-clear to a job that was still catching up. `NarrowAnswers` caught that.

**Left.** For about 20 s after a real fault of that kind, a spell is confirmed as it was in 2a8abeb7 (a third tester's `spell_after_a_fault_is_confirmed`). The same count is what names a fault with short breaks, so nothing was changed. `WakeUps.ASpellSoonAfterARealFaultIsNoFault` is the expected failure.
Such calls are not named if they are slow for under half of the time, and never for 20 s. Wake-ups that add over 15 ms to the paths still draw a finding, as does a core that really slows down. The test is skipped only if other work takes 3% of a core over the whole recording.
