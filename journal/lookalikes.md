# Lookalikes: what a second simulator found

This is about the judge of engine 3, which [a new one](judge.md) has replaced.

## The problem

The accuracy suite and the judges grew up together, and the suite showed no false accusation in 6,390 healthy windows. To
learn what they both took for granted, we wrote a second, throw-away simulator from the event format alone, before reading
either. It had 22 shapes of 2 to 15 workers (driver and tasks, thread pools, tree and ring all-reduce, pipeline training,
uneven partitions, scatter and gather), each healthy and with about 20 faults and conditions: 452 traces of 20 s. The
engine of the time got 400 of them right in every window.

## Each miss and its root

| miss | root | now |
|---|---|---|
| Eight equal workers that each collect garbage for 60 ms every few seconds: three were accused, in 9 of 20 windows. | A pause was compared with this window's other workers, and few pause in any one window. The suite's hiccups were too short to show it. | The longest recent pause of eight processes is remembered, and fades by half in 44 windows. A pause must be twice what two others have had. A worker that stays accused is dropped from that memory, so that a fault that moves does not become the norm. |
| A healthy job of uneven 90 ms tasks had a slow worker for two windows. | With three runs a window somebody always stands out, and sometimes twice running. | If two other suspicions came and went lately, a new accusation needs three strong windows, or four weak ones, in a row. |
| A partition with 1.4x the records, 60 to 75% busy, was skew for good. | Three windows over the 70% line began it, and fading evidence kept it. | Under 1.6x and 80% busy, in a job that waits for input, nothing begins. |
| After a whole stage recovered, its fullest worker was skew. | It had the longest backlog. Debts are relative, and all had fallen behind together. | No skew begins while a slowed stage is remembered. |
| One slow worker of two was also a slow stage, which showed when the worker recovered. | The median of two is the larger. | More than half must have slowed. |
| A worker whose four links were slow, of a job's four or six, was not named. | The usual delay was a quantile of the slow links themselves. | Under eight links, the past counts too. |
| A worker that talks only to a hub had a slow network card, and we named one direction of the link. | The pair was the smallest theory. | If it is slow both ways, and only one end has other links, it is the other end's network. Otherwise the text says that the way back is slow too. |
| A stage with one instance slowed, and the advice was that no machine was at fault. | It was worded for many instances. | It names the worker, and says that a restart may help. |

The suite's tuning set went from 27 wrong windows to 26, with the same 5 silent and no false ones.

## Three hours of healthy jobs

Every shape then ran healthy on a new seed: as it was, with runs jittered by 40%, and with 25% and no `records` or `output`.
Of 10,800 windows, 170 were accused. Of those, 73 were in jobs with a few uneven runs a window, and 97 in one with Zipf keys
and no `records`. The root was shared: "four deviations from its like" took the deviation from five or so values in one window,
and those are often close together by luck. Each operator now keeps its usual scatter. An instance whose runs are few or
uncounted must be six of those above its like, and in a job of long steps so must its latest run.

That left 7 windows, all with 700 ms steps and 40% jitter, which is still far above one an hour for such a job. The suite did
not move, and a recorded training job with a straggler went from 1,039 right windows of 1,058 to 1,042. The price: pauses that cost a third of
the throughput, in 700 ms steps with 12% jitter, were named after four windows and now are not in seven.

With all of these changes the held-out set stayed at 98.3% right and 3 false windows, and went from 83 wrong to 81. Hot keys
fell from 98.0% to 97.8%. The second simulator's later figures come from traces that we tuned on, so they flatter us.

## A wrong turn

For the uneven tasks we first asked for more deviations from the like when runs were few. It changed nothing: that job's
sums were pooled, and the rule left those alone. The sign of chance was across windows, not within one.

## Left as it is

- A shard with three times the records doubled a paced job's latency at 40% busy, and is not named. A healthy job with Zipf
  keys looks the same, and the format does not say what latency users can bear.
- One dead link, while everything else flows and outputs go on, is not reported: the job is not stalled.
