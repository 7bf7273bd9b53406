# 360: the scenarios and scripts that failed

## Fault scenarios

The 117 scenarios that need no machine of their own were played at 2b9f68f3 with their time limits, three at a time on four cores. 115 passed.

| failed | cause |
|---|---|
| `poison_on_both_sides_of_a_windows_close` | [Bug 820](820-input-that-spans-a-close.md). |
| `cost_to_the_job` | The job grew by 10.0 MB, where 9.4 are allowed. |

The other 30, which include those at peak load, and the soak have not been played in this round.

## Scripts that no longer fit

Ten of the earlier testers' scripts prove nothing as they are written. These tests cover their bugs. They were matched by their names and the journal, and [another reading](another-reading-of-changed-tests.md) found four of them narrower.

| script | why it does not fit | test |
|---|---|---|
| `history/replaced_run_never_returns` | It reads reports within the grace. | `Pair.AReplacedRunComesBackThoughHalfOfItHasFinished` |
| `history/follower_quits_before_first_job` | The same. | `test_a_follower_outlasts_an_outage_before_the_first_job` |
| `core/damage_in_forgotten_job` | The same. | None was found, so `forgotten_job_outlives_damage` is new. |
| `readers/cut_off_peer_pages_lag` | The same. | `Metrics.APeerThatIsNotReadyGivesNoReportsAge` |
| `leads/one_give_up_loses_forgotten_jobs` | The same. With 10 s for its first wait of 4, it passes at 2b9f68f3. | `ForgottenJob.WaitsForPeersThatWereGivenUpAndHaveReturned` |
| `leads/slow_reconnect_loses_backlog` | It kills the peers before the job's first report. With 10 s for its first wait of 5, it passes at 2b9f68f3. | `Lives.WindowsThatNoPeerCouldTakeDoNotShortenTheGrace` |
| `history/kb9_quick_restarts`, `history/campaign` | They object to a listing in a second that two launches share. | `job_restarts_within_a_second` for the first; `lives_come_and_go_while_peers_fail` and `soak` for the second |
| `core/damaged_ledger_database` | It looks for the bytes of an older record. | `FlippedBit.InOneDatabaseIsNeverServed` |
| `outside/documented_firewall` | It opens an older manual's ports. | `behind_the_documented_firewall` |
