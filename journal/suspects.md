# The list of suspects

## The problem

The verdict waits until it is sure. In the recorded drills it had the right place for good within 3 s in 18 of 40 faults, and a frozen machine always took 7 s, because its reports wait 6 s for its events. The goal is 95% for the first entry of a list that need not be sure.

I dumped each window's raw figures around the onsets of the missed faults, and nearly all were plain in the first whole window:

- A slow card took TCP's sending time from 60 to 500 ms a second on all four ways of one host, while the judge waited three windows for a round trip and for harm.
- A slow database made all three instances of a stage 3 to 20 times slower at once. The judge compared them with each other, and named each in turn.
- A stop of 740 ms was in the vital signs a window before it was on any path.

## The design

`src/analysis/report/suspects/README.md` describes it. The choices were these.

| choice | the alternative | why |
|---|---|---|
| Use the judge's unaccused suspects for workers and links, and measure processes, TCP and whole stages afresh. | Complete accounts of its own, as in the study's budget. | That budget ranked far worse than the judge's measures, and would be a second copy of them. |
| A later level gets only the time that an earlier one leaves. | Weights by kind. | It is one rule with no constants, and says why a stage that waits for a frozen machine comes second. |
| A fading sum for each place. | The latest window alone. | "Stays right" is lost to any one noisy second. |
| One baseline for TCP, the worst pair's. | One for each pair. | It has no size, and a new pair needs no past. It is blind beside a pair that is always saturated. |
| An early answer is `unknown` only for a process that is quiet and unheard. | For any late process. | Late telemetry would hide the last real finding for as long as it lasted. |

The first version had 31 of the 40. Two changes together made that 32: dropping the judge's own findings by vital signs, which counted a neighbour's collection as contention, and forgetting a place faster while another far outdoes it. I did not measure them apart. Changes to the judge made it 33. The last was to bound the memory by the job's usual step: a stage that had hung drew the step out to many seconds, and stayed first long into the next fault. With further changes to the judge, that gave 34.

## Results

Recordings and traces were split by the alphabet, every other one. I looked only at the first half until the ranking was finished, except for one count of the second. All answers are model-labelled.

| the place is right for good in 3 s | the verdict before | the first suspect |
|---|---|---|
| Recorded drills, the half that I developed on | 24 of 40 | 34 of 40 |
| Recorded drills, the other half | 29 of 35 | 33 of 35 |
| Ten drills that were recorded afterwards | 14 of 16 | 16 of 16 |
| `accuracy --random 600 --mixed --tell 50 --first-seed 591000000` | 89.0% (the same build's) | 96.1% |
| Traces in which every owed window is right, first half | 24 of 27 | 26 of 27 |
| The same, second half | 32 of 36 | 31 of 36 |

The first three rows grade only the place, and take a frozen machine's second window to be shown 0.5 s after its close, in both columns. Most of those recordings have no early answers, so `run.py --grade` counts their frozen machines as late. Three frozen machines were drilled with early answers, under PyTorch, Flink and Spark, and were first after 1.7, 2.0 and 2.0 s.

Of the eight misses in recorded drills, five were recorded before the adapters measured what they need: three failing checkpoints, and two slow networks under collectives. One is a hot key behind full buffers, one a rival beside a wrong confirmed verdict, and one a slow card with no TCP figures whose last window has a wrong confirmed verdict.

Two more drills followed, with Flink's own faults and with Dask, and had 5 of 8. In one miss, a source with dearer records took the cores of the next stage, which then led the list. A stage's cost now leaves out its added wait for a core, which mends that one and changes no other count above. The other two are a hot key behind full buffers, and a verdict that was confirmed on one subtask of a stage that waited everywhere. So drills that were new when they were graded stand at 21 of 24.

The list is not empty in 12 to 22% of the drills' healthy seconds, and then has 1.3 entries on average.

## A test that changed

`Numbers.ChangeNothingElse...` compared the packed past of two numberings byte for byte. The past now has suspects' numbers and texts, so the test unpacks it, maps those numbers as it does the rest of the report, and compares all of it again.

## Open

- A healthy job's list could be emptier. A higher bar delays mild faults by a window, and was not tried.
- A verdict that is confirmed and wrong is the first suspect too.
