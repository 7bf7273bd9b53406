# The wrong kind or cause, against the events (512 to 515, 518)

**Found** by testers, which are models: with `answers/heavy_skew_is_unexplained`, `answers/training_faults_are_late` and `engines/spark_slow_stream_called_skew`, and in recordings and situations rebuilt from public reports.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 512 | Synth's 15x hot key was `unexplained`. | Its input came in bursts, so it seemed to work off a queue. That debt was counted in the loads of its like, which were next to nothing: 1,277 windows after one burst. | A queue is assumed only once the others have their input again. |
| 512 | One of two equal partitions was `skew`. | A task was set beside earlier batches. Its siblings counted only if four of them ended in one window. | Each partition's latest task is remembered, running or not. |
| 512 | A hot expert "stops for 98 ms at a time". | Its one large run was scaled by the mean size of all its runs. | A pause must add to the time that the worker's records account for. |
| 512 | After a scale-down, the rest had a `skew`. | Workers that had ended stayed among the like, with no load, while an incident was open. | Their loads are left out. |
| 513 | An uploader that retried once a second had a dead link. | One call in a window was taken for its last. | A call that begins long after the last input and output is a retry. |
| 513, 518 | A coordinator that lists files left the job `starved`, and a driver that renames them left it `unexplained`. | Waits that grow with their operator were rightly no fault of the outside system, but their time went to nobody. | The operator gets it. |
| 513 | Dask's shuffles on one host were a slow network. | The time to encode a message and to get a core was the link's. | Uneven delays within a host are cleared by what its ends did outside their runs. |
| 513 | A throttled process's links took its place in the verdict. | New findings rank before old ones. | A lead about a link yields to a confirmed slow machine at its end. |
| 514 | Stolen time on every host was "a change in the code". | A stage's cause was dropped, as one instance's signs say nothing of the whole. | It stays if most instances show it and compute no longer than before. |
| 514 | A collection was "a loop", with all-clears between two. | The collector's CPU time counted as the run's. The usual gap between pauses shrank in each window of a long one. | Neither does now. |
| 514 | Compiling was "a slow core". | That was concluded from one run. | It needs [the same work](501-502-unlike-work-is-compared.md). |
| 515 | Two ranks that always shared a core were a new fault. | One gave its excess to the other, and no excess read as a new one. | It stays standing. |
| 518 | In steps of 2 s, pauses were named after 13 s. | Evidence is counted in steps, and the fault itself made them longer. | Once a suspect has outlasted a step, the job's usual step counts. |

Costly batches that stay on a rank for four steps now count as brief visits too, which is the rest of bug 501.

**Tests:** `WrongKind.*`, `VirtualJob.AHotKeyThatHoldsAllTheSendersBackStaysNamed` and `VirtualJob.PausesThatDrawTheStepsOutAreNamedWithinTenSeconds`. Each fails against the release.

**Cost:** a report's past holds up to 16 more tasks for each of six stages.

**Wrong guesses.** Giving an operator all of its waits' time called a slow database a slow stage in a random job. Taking the partitions' length as typical from 1.5 times on kept a finding for three windows after its fault.
Counting five long turns as brief in any case named a real straggler a window later. Letting any skew outrank a lost message hid a dead link. With a 60x hot key, a few windows still have a lead on a stalled link or a quiet source.

**A bug that this caused.** With an ended worker's load left out, its one quick record still set the usual cost of the work, and `test_one_quick_record_long_ago_is_no_yardstick` failed.
A worker that ends after next to no work now has no cost either. The first guess, that an incident kept its cost from going stale, was wrong.
