# Verdicts: from shares to an accusation

## The problem

Every job has a critical path, and in a healthy real job one worker held 93% of it for a second. A wrong accusation
restarts the wrong machine, and a false one in 1% of windows is 36 an hour. The prototype judged each window alone and made
3 false accusations in 25 healthy LAMMPS windows. Pooling three windows removed them, but delayed every answer.

## The design

Four judges (workers, links, stages, stalls) grade one window's evidence, and the report's `state` keeps the last five grades
of six suspects. Overwhelming evidence accuses at once, strong evidence in two windows in a row, fair in three of four, and weak in
four of five. Healthy LAMMPS sets the floor: one rank was 1.29x slower than the rest for two windows running.

| engine | right | wrong | silent | false |
|---|---|---|---|---|
| share and stand-out only; no stalls, and traces' clocks not yet aligned | 69.8% | 860 | 1,173 | 608 |
| with stalls, silent workers, stages, crews and aligned clocks | 87.5% | 279 | 415 | 0 |
| with pauses, polled and remembered links, and wake-ups not counted as runs | 99.4% | 40 | 10 | 0 |

These are windows of the tuning set, 5,035 of which are owed an answer. [The accuracy page](../docs/accuracy.md) has today's figures.

## Each miss and its root

| miss | root | now |
|---|---|---|
| `lammps-skew` named nobody. | Load rose gradually toward the hot rank, so it was not four deviations above its like. | It must lead the first of its like beyond a few, by as much as that one leads the median. |
| `lammps-slow-link` named nobody. | We asked for a slow *least* delay, and a few of 589 messages took 1 µs. | The geometric mean. |
| Without records, hot keys read as a slow worker, in over 100 windows. | The 2 µs between a waking receive and its `run` counted as a run, so workers that waited more looked cheaper. | Such runs count only where an operator has no others. |
| A straggler in a ring of 96 was not even a suspect. | Paths start at every output, and few outputs felt it. | The busiest and the slowest are suspects too, and a worker with no idle time counts as 30% of the path. |
| A chatty pair hid everything else, and a slow link between two decoys was accused. | They were on the path, truly. | *Crews*: workers joined by messages, waits or collectives. A tiny crew with no outputs is left out of the shares that are judged. |
| Short pauses in paced jobs were missed. | They add little to the time for a record. | The longest run, or the longest failure to wake, is evidence of its own. |
| A lossy link read as a pausing receiver. | One late message holds up those behind it. | If the same link ends every long wait it is the link; if that is not yet clear, nobody. |
| In long steps, a slow network card read as one slow heartbeat link. | Between steps nothing else is sent. | Links to workers that do no work are not judged, and slow links are remembered until they are measured again. |
| A recovered straggler read as skew. | It was clearing its backlog. | It must be *sent* more, not just take more. That failed on live Flink, where the backlog waits at the senders, so work missed is also kept as a debt. |

## Long steps

A window holds too few 2.5 s runs to compare, so such a job's sums are pooled over two steps and fade. That alone kept an
accusation 7 to 17 windows past its fault. Now the runs that ended in this window must agree with the pool, and a window in
which the suspect finished nothing leaves its grades as they are.

The step must be guessed. A typical worker's longest run plus the upper quartile of waits gave 0.7 s for a training job with
9 s steps, and 5 false accusations in its 187 windows. With the longest wait of any worker, and a test that a few more runs
may be chance, there were none.

Restores in a rescaled Flink job, each an operator with one instance, once passed for steps and filled the pool, which hid
a hot key for 23 windows. Operators with one instance now count for neither.

## Wrong turns

- **A hundred times the usual delay is enough.** It rescued a few mild link faults, and accused 3 ms links in 113 windows of
  `training-straggler`, whose other links take 1 µs. A delay now has to matter beside 10 ms and the job's step as well.
- **Ranking by how long the receiver waited.** A leftover of clock alignment then outranked a real straggler. That measure can
  make a link a finding, but only its share ranks it.
- **The oldest unread message is the lost one.** In a rendezvous it was merely next in line. Only receivers in a plain wait
  count, and a wait on an idle worker competes by age.
- **Judging the least delay to workers that never wait.** It finds their slow links, but the least of three queued delays is
  often long by chance, and it accused lagging receivers. It needs the receiver's other links to be quick, and is off in long steps.

## Stalls without a cost for each event

Matching goes from receives to sends, so it cannot see a message that was never received. We considered a bitmap of links
heard from, and running totals of sends less receives in `state`. The first adds work for every event and fills up in an
all-to-all job; the second is spoiled for good by one gap. Instead a few receivers that look starved are decoded a second time.

## The likely gain

The path would shorten by the culprit's excess, but that says nothing of a job that is limited by its input. So the gain is
the stage's throughput before the incident over its throughput now, and the path's estimate only where there is no "before".

## Still wrong

The first run on the held-out set, with five shapes never seen, was right in 98.4% of 6,420 windows, with 35 wrong and none
of 8,162 healthy windows accused. We then made three fixes from its failures, so later runs on those seeds flatter us. Three
rounds of it, two with fresh seeds, then gave 98.3%, short of the 99% we aim for.

- When one slow credit link stops a worker from reading its inputs, their delays cannot be measured, and we name that link
  instead of the worker's network. Guessing wide would be wrong for one slow link in a barrier, which looks the same.
- A serial phase that one MPI rank runs under the same name as the parallel ones reads as a slow worker, for 5 windows of a
  healthy HPCC run. Without records, only a hundredfold difference tells the two apart.
- A link that takes seconds is `stalled` for a window, until its first message arrives.
- After a clock step in a one-way ring, alignment can leave a delay on one link that looks real.
