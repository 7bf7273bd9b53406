# What the judge's fixes broke

**Found by** a tester who ran generated jobs through 5e0184b and the new judge side by side, and some of them live.

| how it showed | cause | fix | test |
|---|---|---|---|
| A 3 s checkpoint every 6 s was `stopped` each time, and paged. 5e0184b learnt it after three. | The fix of 159 forgets a long run after five short windows. | A stop that names no machine, passes, and returns about as often as it first took to come is `standing`, up to twice its length. That also covers long periods, which 5e0184b never learnt. | `Past.ACheckpointThat*` |
| A job triggered every 5 s was `starved` for good, as in 5e0184b. | The root outlived each batch, so no gap was ever learnt. | A window with the usual input ends it. | `Past.TheWaitForTheNextBatchIsLearnt` |
| A pool with 5 s tasks was "new to the job" for good, as in 5e0184b. | No task had ended when the job got its past. | A stage that ran from the start is not new. | `test_a_pool_may_have_long_tasks` |
| A job that was 2% busy paged once its records cost twice as much, and a straggler became `second`. | The fix of 25 needed no harm. | In a job that keeps up, the stage must be a third busy. Such a finding ranks below any new one. | `Past.RecordsThatGetDearer*` |
| Larger batches without records were a slow stage for good. | The fix of 165 accepted only counted work as load. | Longer runs are accepted too, while the job keeps up at its usual rate. So a real fault of that look is still dropped after five minutes. | `Past.LargerBatches*` |
| Early in a phase, a hang or a slow database got an all-clear. A fall-back on another system was a phase. | The fix of 21 turned the symptom off, and learnt meanwhile. | Outside calls count like records, and begin no phase. A rate that halves is not learnt, and lets overdue runs be named. | `Phases.AHang*`, `Past.AFallBack*` |
| A lone worker that was stopped for 0.4 s every 3.5 s was named for two windows in seven. | Its evidence had become a time for a run, so the gaps counted as recovery. | The cause `paused` is enough to bridge them. | `test_pauses_of_a_stage_with_one_worker_are_named` |

The tester's own cases are in `tests/e2e/test_found_verdicts.py`.

A stage that became four times slower among recurring phases was missed, as each turn began its past afresh. A stage whose last two turns cost the same is now held to them
(`Phases.AStageThatIsFarSlower*`, `test_a_slow_stage_is_found_among_phases_that_recur`). One turn is not enough, or a sweep of sizes would be a fault (`Phases.TurnsThatWereNeverAlike*`).
