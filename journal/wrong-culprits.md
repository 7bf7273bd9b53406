# The wrong culprits that were left

All known answers here are model-labelled. "The drills" are 26 recordings of real programs with 81 faults that are owed an answer. Two of them, `clicks` and `spark-als` with seed 5911, were recorded for this work and were not looked at before its first version was written.

## Sorting the list

A bug loses data or gives a wrong answer only as far as it is confirmed, advises a restart or pages. I read what each report says today.

| bug | what the report said | outcome |
|---|---|---|
| 1354, 1355, 1356 | A confirmed worker, scheduler or other host, and impossible figures. | Fixed: [victims](#victims-1354-1355). |
| 1313, 340 | A restart, for up to six windows after the fault. | Fixed from the second window on: [signs that have gone](#signs-that-have-gone-1313-340). |
| 965 | A confirmed stage, for 18 windows, in place of three confirmed stragglers. | Fixed. |
| 346 | A confirmed new stage that paged, for 92 s of a public log. | Fixed as far as it was confirmed. The lead remains, and so does the all-clear in a job's first two windows, which says that it has no measure yet. |
| 345 | A wrong share beside the right key. | Fixed. |
| 812 | `starved` or `slow_link`. | Fixed as under the other levels of threads: the verdict is `unknown`. |
| 336 | An early answer confirmed a worker whose events were only cut off. | It is now a lead, if several machines fell quiet. The events cannot tell more. |
| 341 | "The job's input has stopped", of a driver that held work back. | The events cannot tell, and the text now says so. The late confirmation of a farm's hang is only late. |
| 335, all records on one rank | The right stage "has become uneven", with advice to look for what gives some runs more to do. | True but vague. |
| 335, a paused server with no vital signs | A confirmed `slow_network` on the right worker, with "check too whether the receiver pauses". | The place is right, and the text gives both causes. The library always sends vital signs, so only a trace can lack them. |
| 1040 | The right worker. From a job's start it is a lead. In a later stage it is confirmed with `machine_unsure`, no restart, and "the events cannot tell that from having more to do". | True but vague. |
| 337, 339, 342 | `unknown`; a stall that lists each rank's call; a report that lists the sink as missing and says that it may not be the whole story. | Late or vague. |
| 519, 977 | The right machine, after leads or with advice that waits. | Late. |

## Victims (1354, 1355)

TCP had placed every one of these faults rightly, and its finding was beaten by its own effects. A task that waits for a broadcast is a `blocked` worker with ten times its usual cost. A shuffle's fetch is a `slow_dependency`. Each had a test of its own, and the verdict went to whichever had the largest excess in that window.

| option | result |
|---|---|
| Rank TCP's finding first. | Not built. The victims' tests would stay accused, and take over as the fault ends. That was the wrong host for four windows after the lost packets in `margins`. |
| Remove the victims before they are tested, and give TCP's finding their excess. | Chosen. |

A victim is blocked at the network's own host, or waits for a transfer with an end there. The trouble must be a loss or a round trip of 15 ms, since healthy busy hosts reach 1 to 7 ms. A blocked worker on another host stays a second fault.

In Dask, the two pairs that had lost most sent nothing at all for 8 s while TCP backed off. The excess is capped by the time at sending, so it fell to 6%, and the silent scheduler took over. A lossy network now keeps its excess while the job stays halted, until one of its pairs is seen to be well.

The frozen executor's last six windows were not silent: it thawed in time to send them, empty and with `stopped_ns`. The rule for that covered one window. It now holds for as long as the signs show the process stopped. A slow fetch from a process that is itself in trouble was left as a `slow_dependency` at the *waiting* host. It is now that process's finding.

1356 was no fault of the measurement. A round trip of 57,687 µs was printed as a share, because the text went by the finding's cause, which outlasts its window.

## Signs that have gone (1313, 340)

After a fault, the job stays slower while it catches up, and costs stay high until each stage has run again. Any trifle on the same process then renews the test. Vital signs have no such memory, so a finding that they bore out for three windows "may be over" once they have not for two. So may one that has been under half as slow for a step.

| windows of the drills | before | after one window without signs | after two | after two, or when milder |
|---|---|---|---|---|
| advice to restart, in the 14 after a fault | 34 | 6 | 13 | 12 |
| confirmed and not "may be over", in those | 126 | 71 | 84 | 55 |
| "may be over" during a fault | 8 | 39 | 11 | 22 |

I chose the last. Most of its 14 new doubts are about leads on a healthy driver. One window made the advice flicker in mild faults. Eleven of the 12 that are left are a fault's first window after its end.
The last wrong second was a process that still waited 46% of its time, against 34% elsewhere and 93% in its fault. So a mild sign that is under a quarter of the worst, in logarithms, counts as gone.
A worker that is still slow three steps after its signs have gone has another fault, and is told as that.

## The others

- **965.** A rare stage has no usual cost, so the stragglers' open runs were not timed. They are now set beside the workers that have finished. My first try, in the root of the stall, turned two windows of a training trace from vague to wrong, and was undone.
- **346.** An on-demand job forgets its pace when its stages change, but only if it `has_past`, which it ceases to have when its step grows. Dropping that condition failed two traces and two drills, which then forgot every fault. It is now also enough that a stage stands accused of being new. Without a dispatcher's backlog, a new stage of tasks is a lead for five minutes.
- **345.** The records that a flat-out worker is sent were reckoned from the stage's usual part of the input, and from its light keys. Its messages sent against those taken measure that directly, so both estimates and their state are gone.
- **812.** mpi4py asks for `MPI_THREAD_MULTIPLE` with or without threads, so the adapter now counts them. A pool that NumPy starts counts too, so such a rank whose polling loops give up twice is `unknown` for a minute.
- **336.** A lead for every late worker would have put the early confirmation of a frozen machine off from 3 s to 6 s. So one machine that hangs, and is cut off in the same 300 ms, is still confirmed as silent. That names the right machine.

## What others found

- **A slow link was named the wrong way round,** and confirmed, in a real job with credits. Both ends were blocked on each other, so no message woke either, and a wait with no recorded message was charged to the way on which the credit comes. That way's own messages took under a millisecond, and the other's at least 430 ms. The wait now goes to the way whose every message is slow (`test_credits_that_come_late_*`).
- **Stragglers that nobody had accused,** in a stage with no usual, were a stage for which "no one machine is at fault", or one that "only" the straggler runs. Storage that hangs for two ranks records the same events. The text now names those that are still in the stage, and says what it cannot tell (`WrongKind.TheFewRanks*`).
- A receiver that records a wait of 1 ns before each queued message can still turn its queue into a slow link. That is how the events say that a message woke it.

## Results

| | before | after |
|---|---|---|
| drills' faults named rightly and for good in 10 s | 61 of 81 | 68 of 81 |
| network faults in Spark and Dask that have TCP's figures and are owed an answer | 0 of 5 | 4 of 5 |
| seconds of advice to restart a healthy machine, by the drills' grader | 4 | 0 |
| traces that fail, of 118 | 8 | the same 8 |

The fifth fault is the lost packets in `margins`, which show no harm for 14 s.

`accuracy --random 1000 --mixed --tell 50 --first-seed 590100000` has the same totals before and after: 98.2% of owed windows right, and 599 and 564 of 608 faults named and confirmed in 10 s. I read one of its jobs, which a first form of 346 had made late.

The summaries of the public files fit their answers, where those of 0.5.0 missed four. The log whose tasks fail on both executors had come to have 92 confirmed reports about a healthy stage since 0.5.0, and has none.

Three traces lack the measurements that their answers need. `user-ddp-slow-card` has a lead that says that nothing between its hosts was measured. `user-pay-flat-out-packet-loss` accuses nobody, and its all-clears give the throughput that they rest on, which is 0.73 at the least. `user-pay-checkpoints-fail` has all-clears that say what they rest on, but do not name checkpoints as unmeasured.

## Tests that were replaced

| test | old | new |
|---|---|---|
| `accuracy_open_965_*` | an expected failure | `accuracy_965_*`: no owed window is wrong or missed |
| `Clues.AKeysShareOutlastsASmallChangeInAFilter`; the case `multiple` of `test_polls_beside_another_threads_work_*` | expected failures | the same expectations, which hold |
| `accuracy_open_336_*` | passes while the worker is named | the same, but fails if that is confirmed |
