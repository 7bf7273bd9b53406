# Verdicts: from shares to an accusation

This is about the judge of engine 3, which [a new one](judge.md) has replaced.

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

These are windows of the tuning set, 5,035 of which are owed an answer. [The accuracy page](../bench/accuracy/README.md) has today's figures.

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
  a recorded training job, whose other links take 1 µs. A delay now has to matter beside 10 ms and the job's step as well.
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
[Stalls](stalls.md) goes on from there.

## The likely gain

The path would shorten by the culprit's excess, but that says nothing of a job that is limited by its input. So the gain is
the stage's throughput before the incident over its throughput now, and the path's estimate only where there is no "before".

## The first held-out runs

The first run on the held-out set, with five shapes never seen, was right in 98.4% of 6,420 windows, with 35 wrong and none
of 8,162 healthy windows accused. We then made three fixes from its failures, so later runs on those seeds flatter us. Three
rounds of it, two with fresh seeds, then gave 98.3%, short of the 99% we aim for.

## Fresh seeds

The tuning set's own seeds were right in 99.5% of windows or more, but two new rounds of the same shapes gave 98.3%, with 28
wrong and 2 false. So the gap to the held-out set may owe more to fitted seeds than to unseen shapes. We drew six new rounds,
two at a time, and followed the wrong answers first. Counts are windows of the cases that showed each miss.

| miss | root | change | before, after |
|---|---|---|---|
| A slow credit link was named for its receiver's network. | The backlog hides the other links. At the onset they did wake the receiver late, but we remembered only how long it had waited. | Each link's longest waking delay is remembered. | 33 wrong, 2 |
| A slow host's network was renamed after one worker, or a worker's after one link. | Not every link is measured in every window, least of all in a recovery. | A part of an accused network is no finding, and remembered delays start none. | 7 wrong, 0 |
| A 5 s network was `stalled`. | Two steps had passed. | In long steps, messages that several receivers lack get twice as long. | 2 wrong, 0 |
| A clock step made a host's network slow. | The step spanned two stretches, and the second's offsets fell 163 ms short. | A stretch that no offsets fit is still inside the step. | 2 false and 2 wrong, 0 |
| A step left 41 ms on one link of a ring. | The stretch that moved the clocks also declared them certain. | Only a later stretch can. | 2 wrong, 0 |
| A dead link in a rendezvous was blamed on the next waiter. | Two waits 0.4 ms apart were compared in milliseconds. | Nanoseconds. | 16 wrong, 0 |
| A slow link that no output needs was accused for a whole healthy run. | It held the path before the first long step ended, and fading evidence kept it. | Links are weak evidence until then. | 59 false, 0 |
| Healthy HPCC's serial phase was a slow worker. | One name covers phases of all sizes: the other ranks' runs were 6.6x the operator's past too. | A few uncounted runs start nothing while that is so. | 5 false, 0 |
| A 3x straggler among 25 separate pipelines was not named. | Each pipeline has a 25th of the path. | A worker's share is judged within its crew. Links' shares are not yet. | never, second window |
| A 1.3x host in long steps was silent. | Four workers' mean had to clear the scatter of one. | Half as far, for four or more. | 71 silent, 20 |
| A hub that became 3x slower was silent. | It held 38% of the path, and we asked for 40%. | 25% if its cost has doubled. | 12 silent, 0 |
| Background work was skew, on a worker with a slow network. | It had most time to fill. | Uncounted runs that touch no message are no load. Our first try only barred one of two ways to count as fed, and changed nothing. | 12 wrong, 8 |

The tuning set went from 26 wrong windows to 12, and the recordings did not move. A straggler behind 80 ms between the job's
halves needed no change: given six windows in place of two, it was named in five.

Two rules of the walk changed too. A wait on a worker that waits on a third now always goes on to the third; it used to do
so only if the second had not worked meanwhile. On 87 cases with such waits both rules gave 99.0% and the same 15 wrong, so
we took the simpler one. And a window with no start at all is walked from its last work, where it used to be all `input`.

## Workers, at the root

Fixing one rare case at a time had not helped on the next draw, so we grouped the misses about workers by cause, over six new
rounds of the held-out set, and checked each change on up to 12,500 cases. [Chance](chance.md) has the largest change.

| miss | root | now |
|---|---|---|
| Background work was `skew`, beside a straggler. | The worker with most time to spare does most of it. | An operator is a *filler* if it runs again and again without a message, on workers that take messages and never wait. More runs of it are no load, and its time counts as waiting when the step is guessed. |
| A source that caught up was `skew`. | A debt grew only while its worker was busy, and only in its main operator. | All operators count, and a source is behind whenever its like wait for input and it does not. After a whole stage has slowed in a paced job, no skew begins until nobody is flat out. |
| A hot key at 40% busy was silent. | We asked that its worker be busy, since healthy partitions are uneven too. | That is not asked in a job that never waits for input, nor of a load that is new or twice the usual. |
| A healthy joiner's snapshot was slow. | Sources take snapshots too, of far less. | A worker's like are those that run its main operator. |
| One worker of a slow process was named, as the fault began or ended. | They do not all finish a run in every window. | A part of a suspected whole is no new finding, and nobody is named at first sight while a neighbour's runs are long too. |
| Long runs in both workers of one process were a slow stage. | Any two runs that had not ended were put down to their operator. | If they are all of a process's or host's workers, and not all of the stage's, it is named. |
| A slow process was a window late if it was slow from the start. | That was the price of letting a JVM warm up. | Warming up gets better from window to window, and a fault does not. |
| Pauses were silent, or read as a slow link. | They skip windows, and may fall in waits. | Evidence that comes and goes may have gaps of two windows. Once a pause has fallen in a run, late messages into that worker are its pauses. |
| A hub that had always been slow was silent. | It has no like and no past. | A stage with one worker is a finding at a third of the path, where halving it would give a fifth. It accuses nobody. |
| On 29 real machines, one stayed accused "on 4% of the path". | Fading evidence kept an accusation for good, and some machine is always a little slow. | It ends after three such windows unless the harm is 15%. A worker with time to spare needs twice the harm to begin. |

Five more shapes arrived midway: ring all-reduce, supersteps, a task queue, a wavefront and a windowed join. At first contact, with the
engine from before these changes, five rounds were right in 97.1% of 6,434 windows, and in 95.4% of those owed for a fault in work. We then
tuned on them. These figures are for faults in work, and were taken before two last small fixes:

| cases | owed | right | wrong | late |
|---|---|---|---|---|
| held-out rounds 100 to 102, before | 10,496 | 99.1% | 26 | 40 of 1,104 |
| the same after, having studied their misses | 10,496 | 99.8% | 0 | 9 of 1,104 |
| the five shapes, rounds 300 to 304, before | 3,424 | 95.4% | 25 | 28 of 415 |
| held-out rounds 800 to 802, never run before | 10,559 | 99.7% | 4 | 14 of 1,105 |
| the five shapes, rounds 800 to 804, never run before | 3,373 | 99.1% | 2 | 9 of 402 |

Wrong turns:

- **Looping alone makes a filler.** In a real job with buffered output, a third of an operator's time touched no message, and its hot key
  vanished. No simulated case showed it. Half is now needed, and a worker that is sent more messages is loaded whatever the operator.
- **Any pause explains a late message.** The onset of a slow link looks like one pause, which then explained every later delay: over 200 more
  silent windows. Only a pause inside a run counts.
- **Twice the harm, for everybody.** It cleared the slightly slow real machine, and lost 60 windows of mild stragglers in paced jobs. The two
  look alike on the path. The stragglers are busier, so queues build before them.
- **A pause is 2.5 times the usual longest run, not 4.** It found one more window, and accused 40 healthy ones.

## Still wrong

On held-out seeds that had never been run, these changes took 99 wrong windows to 64 and 16 false to 7, and left the share of
right ones at 98.7%. So most of the fixes were of rare cases, and each new draw brings others.
[The accuracy page](../bench/accuracy/README.md) has the figures.

- Networks have [a page of their own](network-verdicts.md).
- Later misses, and healthy LAMMPS, are in [rare verdicts](rare-verdicts.md).
- A standing hot key of 1.5x in a paced job is not named, though it may add a third to the latency. Nor are pauses little longer than the
  job's own longest runs, or a hub with less than a third of the path and no past.
- With jitter between workers, a straggler's process or host is sometimes named in its place for a window or two.
