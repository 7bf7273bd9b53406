# Naming a frozen machine

**Problem.** On 400 machines a frozen one was named after 7.4 s, when its report came. The goal is 2.5 s, and the limit 1.7 s. [The manual](../src/early/README.md#late-or-silent) has the rules as they now are.

## The cause was not the one on record

[1860](bugs/1860-a-bystander-beside-a-frozen-machine.md) and the issue both say that the frozen worker's messages were still being read. The two recordings say otherwise: its last message came 0.1 and 0.2 s after its last event.
What failed was the test that the job halts *within 0.3 s* of the silence. The outputs went on for 0.3 and 0.5 s, and its neighbours until their credits ran out. So 1860's fix would not have named either machine sooner.
A calm rehearsal hides this. On 64 workers the old code took 1.3 to 2.1 s, and on 48 real machines 1.8 and 2.0 s. It shows once a neighbour is slow.

## What was built

1. **When it last sent.** Each member counts its `surplus`: the messages that have come in its silence, less those that it had recorded as sent and were on their way. Divided by its usual rate, that says for how long it ran on. A queue that drains adds nothing to it.
2. **Who ceased first.** A worker that sends often, and whose messages ceased with its events while most others' went on, has stopped. The halt may then come at any later time, and need not have come if others still send to it or wait for it.
3. **Input that stopped** is a root in sight. It was the commonest wrong early answer, and it was confirmed.
4. **The draft's timing.** A window is analysed once, so a draft made a moment before its process counted as quiet cost a whole second. It now waits if a late source has missed a request. Beside a quiet process the next draft is made from 0.1 s on, where it was 0.4 s.

## Times

Seconds from the onset until the answer is right for good. The old code is c96dcd88.

| | old | new |
|---|---|---|
| `bench/machines` on one machine, 64 workers, 12 onsets: median; best; worst | 6.9; 6.5; 7.5 | 2.3; 1.4; **5.8** |
| of those, within 2.5 s | 0 | 8 |
| `bench/answers frozen`, three alternating runs of 8: medians; worst | 1.82, 1.94, 1.80; 2.38 | 1.59, 1.50, 1.56; 1.96 |
| `killed` | 2.06, 1.83, 1.95; 2.55 | 1.57, 1.52, 1.61; 1.88 |
| `stalling`: a straggler, as another's telemetry stops | 2.03, 1.88, 1.79; 2.67 | 1.76, 1.73, 1.64; 2.13 |
| `late`: the same, beside telemetry that is always late | 1.81, 1.82, 1.98; 2.41 | 1.93, 1.81, 1.90; 2.43 |
| `bench/noisy`, 400 workers: named in the freeze's first or second window | 6 of 18 | 18 of 18, and 18 of 18 on new seeds |

In the first row one neighbour pauses for 150 to 500 ms of each second, and from a second before the freeze one of the culprit's links takes 0.6 to 3 s. Old and new ran side by side on four cores. [The script](frozen-rehearsal.py.xz) writes that plan.
The rows of `bench/answers` for a frozen and a killed worker are the gain of the draft's timing alone, since the old rule already named the worker in such a small job. The last row is that of the judge alone. It has no cluster, so a patched copy marked the frozen worker as quiet for six windows.
The stragglers' rows also have the quicker leads of the same release.

## Wrong answers

`early_accuracy`, on the jobs among 600 seeds that halt (`'no-input|quiet-source|frozen|endless|dead|absent|/cut-off|serial'`). The old rule ran in a build with a switch.

| seeds from | rule | wrong, of about 19,000 shown | frozen workers named early |
|---|---|---|---|
| 2151000000, used for tuning | old | 163 | 96.0% |
| | with 1 and 2 | 166 | 96.7% |
| | and 3, in its first form | 83 | 96.4% |
| 2152000000, fresh | old | 218 | 96.4% |
| | all | 180 | 96.9% |

On the fresh seeds, those beside one cut-off worker or process fell from 69 to 28. Those with half of the job cut off **rose from 70 to 73**, and those beside late telemetry stayed at 79. On 60 fresh jobs of all kinds they were 43 and 41.

## What failed

| try | outcome |
|---|---|
| Accuse whenever it has not sent since, and the job has halted or waits | 90 wrong for 62, on 60 jobs. A cut-off worker sends nothing once its input has stopped. |
| Ask only that its messages ceased with its events | 66 for 62, for the same reason. It must have ceased before the others. |
| Take any halt for one that misses it | `accuracy_open_336_*` got confirmed accusations. In a serial phase a worker sends a fifteenth of its usual, so its surplus grows as slowly as in a drain. The halt must not be older than the silence. |
| Name it though nobody counts on it | It accused a process that finished while it was cut off (`Early.ASilentProcessThatNobodyWaitsFor*`). |
| Trust any regular sender | One that sends every second or two at random was confirmed in a healthy job. It must have missed four messages. |
| Divide the surplus by `usual_sent` for ranks too | That counts collectives, so a rank that ran on for 0.6 s seemed to have run for 0.3 s. |
| Let it outrank any root that began after its last message | Two more jobs had wrong answers. Only a worker that was already named keeps its place. |
| Let any quiet source be a root in sight | Workers in lock step that name nothing look like starved sources, and `EarlyFreeze` failed. Only a job with a pure source counts. |
| Analyse a window again once its process turns quiet | Not built. Waiting has the same effect for one analysis, and keeps no state. |
| A straggler that fills a core, as the deep backlog | On the shared cores the job never recovered between faults, so the old code missed four of seven and a first form of the new one missed one. Not repeated. |

## Cost

A member's state and a large job's roll have one more number, which is 0 unless it is silent. `ListHeard`'s reply has one more list. Beside a source that has missed a request, one draft is up to 0.6 s later.

## What stands in the way

- **1.5 s of silence.** It is three requests, since one of a source's three peers may be deaf. The calm median is now within 0.1 s of that. Only more frequent requests would lower it, and each costs the library a wake-up.
- **A worker that another fault already holds up (bug 2151).** If a slow link has used up its credits, it had ceased to send before it froze, and a cut-off worker would look just the same. It is named 0.8 s after the job next halts, or by its report. The slow onsets that were traced, in the tuning runs, were of this kind.
- **A shipper that lags by over 0.3 s** as its machine freezes. The worker then seems to have run on, and waits for its report. The time of its last request would settle that, but the judge does not get it. This is from reading, and was not seen.
- **The window in which it freezes** can still name whoever was named before, as the report of that window does.
- Only three freezes have been timed on real machines with these rules: 1.6 s on 48, and 1.7 and 2.0 s on 400.
