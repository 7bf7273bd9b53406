# Scoring: where the critical path lies

## The problem

A dashboard shows the busiest worker, which is often a decoy or a victim. We wanted a score that puts the real culprit first,
costs little beside decoding, and can be computed one 100 ms slice at a time on different machines.

## The options, before the build

A prototype tried five scorers on nine simulated shapes and eight faults, at 48 and 96 workers. It counted the 952 windows
whose fault cost 20% of throughput or latency. The walk was developed on those shapes, so its figures are an upper bound.

| scorer | fault first | right with its kind |
|---|---|---|
| the busiest worker | 58% | 67% |
| counting paths, as SnailTrail does, in log space | 67% | 47% |
| walking back from the window's end | 67% | 65% |
| walking back from the most delayed receives | 98% | 99% |
| walking back from outputs, then from those receives | 99% | 99% |

So the walk matters less than where it starts. What failed on the way there:

| guess | what happened |
|---|---|
| Start from every worker at the window's end. | In a job that keeps up with its input, the paths die within milliseconds. |
| When they die, start again from the busy workers. | 100% without decoys and 62% with them: an always busy worker takes it all. |
| Look 250 ms past the window's end. | No better, and every report is later. |
| End a path when the worker waited on is waiting too. | 29% of such waits in LAMMPS are mutual, and its straggler fell from 95% of the path to under 30%. |
| Stamp a Flink send at the task's last write. | The flush timer looked like a slow network in 6 of 6 quiet windows. Hence `buffered`. |

## Walking in slices

**Trace first, divide later.** Where a path leads does not depend on its votes. A slice first lays out the pieces, merging
paths that enter the same busy period, and then integrates time over live votes in 128-bit fixed point. Cuts, where a better
kind of start takes over, are just further boundaries.

**A message in flight needs no send time.** The walk goes backward anyway, so it carries the message into earlier slices until
it meets the send. But it must know beforehand whether a send exists, since an unmatched receive takes another route
altogether. We thought of walking hopefully and redoing the slice when a flight failed; one silent worker would have made
that a loop. Instead each slice returns a sample of its open receives (128 waking and 32 others in each 5 ms), and look-ups
settle them first, in at most five rounds that reach 1, 4, 12, 36 and 110 slices back. The deeper rounds have a budget of
events, so small jobs are exact and large ones bounded. A receive outside the sample counts as sent earlier, unless its
sender has a gap.

**Two lanes.** Late receives should start paths when a worker that used to mark outputs has stopped. Only the previous
report knows that, and windows are walked before it exists. So a window with outputs from only some workers is walked both
ways, and the last step picks one or the mean.

**A path that runs into a gap keeps one vote.** It then shows as `unknown` where nothing else is alive, and takes nothing from
paths that are.

## The reference

The property test walks each path alone over the whole trace, in floating point, and shares no code with the engine. On 600
random jobs it disagreed for two reasons. One was the reference's: paths that reach a gap together have one vote between
them. The other was real. The engine took a waking receive and a later `run` of the same operator for one run, even 55 ms
apart, which changed a start's votes, and only when no slice boundary lay between the two.

## Shares are not enough

With outputs on every worker of a ring of 96, a straggler that doubled its neighbours' step got too little of the path to be
a suspect, and was never named. A decoy pair took 98% of the path between the steps of a long-stepped job. Both are true
shares. We left the path alone and changed what the verdict asks of it: see [verdicts](verdicts.md).
