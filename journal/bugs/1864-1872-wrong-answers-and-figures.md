# 1864 to 1869, 1871, 1872, 1431: open wrong answers and figures

**Found by** testers (models) in 0.6.0, on real processes or public files. The causes were read, and no fix has been tried unless a row says so. Paths are under `src/analysis`, unless they begin with `src/` or `web/`.

| bug | trigger | cause | proposed fix |
|---|---|---|---|
| 1864 | A light Flink job's input pauses, or its sink is slow, and a round trip of 6 ms is a confirmed `slow_link`. Three recordings still have 7, 11 and 26 such confirmed seconds. | Not traced. The fixes of 1430 and 1500 do not cover it. | |
| 1431 | After a quota of 75 s, a Flink job works off its backlog. In 20 of 21 seconds it has a finding, which says that the backlog grows. | The figures are those of the fault. [A fix](../measures-after-first-contact.md) mended other recordings, and not this one. | |
| 1866 | Steps of 1.1 s become 1.4 times as long, and reports give 100% of the usual throughput. | `judge/measures/throughput.cpp` takes an output within one usual step for a recovery. | Judge a recovery by the time between outputs. |
| 1866 | A branch of 120 records a second falls behind beside one of 15,000, and the job is said to do 6,100. | `judge/measures/flow.cpp` scales the slowest stage up to all the input. It also takes only the first eight stages, by name. | Measure each branch against its own sources, and add them up. |
| 1872 | A stage of 1,500 workers needs as many again, and is advised 256. | `report/verdict_json.cpp` counts the instances that `keep_oddest` has left. | Use the stage's count in the whole job. |
| 1871 | Half of 2,560 workers have always had rarer input, and draw confirmed findings. | `lend_habits` (`focus/roll.cpp`) gives them a busy worker's rhythm. | Mark borrowed habits, and never take them for evidence of a halt. |
| 1871 | One host of 2,048 workers is cut off, and is confirmed as a lost pipeline. A written trace of pipelines of four did not show it. | `find_lost_pipelines` (`judge/doubts.cpp`) looks only in the focus. | Use `Case::job()`. |
| 1871 | 720 tasks for 2,400 executors are `unexplained`. | `as_narrow` (`judge/limit.cpp`) sets all tasks against the focus's workers. | Take the job's figures from its totals. Give the focus a type that cannot be summed. |
| 1871 | A job loses 800 of 2,400 executors, and names a nameless one each second for ten more. | `follow_losses` (`judge/elastic.cpp`) writes off only the focus, and only that keeps names. | Move leaving and naming to the roll. |
| 1871 | A key with 0.58% of its stage is said to have 1.7%. | `judge/heavy_keys.cpp` sums over the focus. | Use the stage's total. |
| 1867 | Spark's summary has an all-clear beside retries or one very slow wave, and wrong lengths and counts. | `src/imports/spark/norms.cpp` drops failed attempts and keeps killed copies. `executors.cpp` needs two waves. | Count every attempt against its partition, and give no all-clear while a stage's tail is unexplained. |
| 1867 | `zero_grad()` comes between the passes, and the forward pass is "script code". | `src/imports/torch/activities.cpp` gives it only the last gap before the backward pass. | Let it reach across `zero_grad`. |
| 1867 | A profile with 4 KB of other metadata first is "cut short". | `src/traces/foreign_formats.hpp` looks only that far. | |
| 1869 | A killed Dask worker cost 31% of the throughput, and was named for 3 s. | By reading only: `follow_losses` in `judge/elastic.cpp` writes a silent worker off after three windows if the others carry on, however slowly, and `has_shrunk_as_meant` may then take the smaller job's rates for the usual. | Keep a worker that nobody stopped while the job is slower. But a scale-down without the launcher looks the same. |

## 1868: the page

A tester saw these in Chromium.

- Above 1,024 workers, a host's card gives the sample as the whole, and Find opens a host in place of a worker outside the sample (`web/lookup.js`).
- A standing finding hides a breach that pages (`web/jobs.js`, `web/verdict.js`).
- A breach with no culprit says "There is nothing to fix", as does `holdup why`.
- `latency=1250ms` reads as 1.3 s, and `throughput=0.04` as 0/s (`web/objectives.js`).
- A revoked token reads as "This peer cannot answer yet" (`web/trouble.js`).
- A relaunch after a kill reads for a second as another launch that was refused.
- A shed report reads "2,000 of 2,000 missing".
