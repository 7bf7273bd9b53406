# A fair judge of verdicts

## The problem

An engine that is tuned on a handful of jobs is right on those jobs. To learn how it does on others we need many
shapes, faults and conditions, each with an answer that we did not simply declare. The judge can be unfair both ways:
it can demand what no events could show, and so push the engine into guessing, or it can excuse too much.

## Choices

**One coroutine for each worker.** A shape is a few lines against six calls (run, send, take, grant, await a grant,
collective), and faults, noise and recording live below them. So any fault composes with any shape, and a shape cannot
record something impossible; one test checks that for all of them.

**Fault sizes are found, not set.** The same 1.8x straggler is harmless in one shape and a disaster in the next. Five
bisection runs find the size that gives an impact of 1.3 or 2.2, so most cases sit near the 20% line, where engines fail.
Simulating and grading 698 cases takes 30 s on eight threads, before any analysis.

**Right answers are derived from the traffic.** A network verdict is right when it covers the same links in use as the
fault. Listing the equivalent answers by hand would have been wrong for each new shape: a slow link in a ring has up to six.

**Baselines get every advantage**: true clocks, all events, and no need to name a kind. The trace is kept in causal
order, so path counting is one pass forward and one back, with no sort.

## What went wrong first

These showed up in a listing of every case's throughput and latency, before any engine was graded.

| first attempt | what it gave | now |
|---|---|---|
| latency as the mean over all outputs | fast workers mark more outputs, so a 6x straggler in a ring of 96 had an impact of 1.25 | the worker that does worst: 4.11 |
| latency of the results that came | a straggler that stopped the watermarks *lowered* latency, from 13.2 to 11.7 ms | infinite when results stop |
| sizing the fault at 1 s, then running it from 4 s | noise left mild faults at 1.02 to 1.18, where nothing is owed | sized on the very interval that is judged |
| four credits a link, whatever the flush timer | the "healthy" narrow job was overloaded, with 359 ms of latency | credits cover a flush period: 37 ms |
| a deadlock or a frozen worker from the start | traces of 152 and 306 events | they always follow healthy windows |

Owed windows rose from 3,786 to 5,027 with the first, third, fourth and fifth of these, larger delays, and faults that last 11 s instead of 9.

## A held-out set wears out

Three rules came from failures on the five held-out shapes, so those no longer measured anything unseen. Five more were
written from how real jobs work, without reading the engine's judges, and each with something that looks like a fault
and is not.

| shape | what is healthy in it, and might not look so | right, of owed windows | wrong | false |
|---|---|---|---|---|
| ring all-reduce on unlike hosts | each host's leader is up to 20% busier; worker 0 stops all for a checkpoint | 97.3% of 1,012 | 17 | 0 |
| graph supersteps | one step is 40 times another, and each has a different worker last | 98.2% of 1,006 | 2 | 0 |
| task queue | tasks differ in size, and a slow worker is no busier than the rest | 99.1% of 988 | 0 | 0 |
| wavefront, up to 289 workers | workers wait for up to 82% of the time, and the corners are always critical | 93.8% of 1,151 | 60 | 13 |
| windowed join | bursts when windows fire; messages queued while checkpoint barriers align | 96.3% of 1,064 | 0 | 0 |

Those are rounds 1 to 4, before any rule had seen the shapes: 96.9% right, 79 wrong, and 13 false in 6,916 healthy
windows. The worn set gave 98.7% and 64 wrong in 3.6 times as many owed windows, so it had flattered the engine by a
factor of four in wrong answers. Round 0 alone gave 98.3% and 7 wrong; one round is too few to judge by.

**A shape is checked before the engine sees it.** We listed each healthy job's load, cost per record, latency and
throughput at five sizes, and each case's fault size and impact. A test now keeps part of that for every shape: no
worker is 10% slower or has 15% more records than the mean. Three choices came from asking what the events can show:

- Supersteps count progress in vertices. Counted in steps, the impact would depend on which part of the search fell
  into the five windows.
- A task queue has no hot keys, since no work belongs to a worker.
- A join's window fires in the same operator that takes its rows. In another one, hot keys would have two right operators.

One miss looked unfair and was not. In the widest wavefront, a worker's stops were blamed on one link, and a step there
is close to two periods of the stops, so we suspected that they always hit the same message. In both traces, messages
that ended a wait came late on three or four links, so the events do tell the two apart.

## The second held-out set

Those ten shapes are now in the tuning set, and `--held-out` became five others, written at the same time and kept from
those who tuned. Once a rule comes from one of them, move it to `shapes/` and write another.

| shape | what is healthy in it, and might not look so |
|---|---|
| dense factorization, up to 289 workers | no barrier over the job; the critical path moves to another column with each panel |
| micro-batches with a shuffle | idle for more than half of the time; the input swells by 35% |
| three tiers of services | 20% load, heavy-tailed costs, and servers that block on stores |
| training with bounded staleness | a worker that is a few percent slower stays on the critical path |
| transcoder with ordered output | finished chunks queue behind a late one; scenes change every encoder's cost per record |

They were checked in the same way, and for each network fault we also counted the faulty links on which a late message
ended a wait. Apart from workers that never wait, that was every link in all but three cases of one round, and at least
four in five in those. Three designs were dropped on paper:

- Shuffle blocks pushed before the stage's barrier. The barrier waits as long as the blocks are late, so a worker's slow
  network would show only on its link to the driver. Reducers fetch their blocks instead.
- Latency measured at each server. One request in fifty being 30% slower is not a job that is 30% slower. It is measured
  at the gateways, and there are at most eight servers.
- A factorization whose only messages pass the panel along a row. With no barrier, a link's delay is paid about once for
  each lap of the columns, so few link faults would be owed. Pivot rows also go up and down in every step.

**First contact**, rounds 900 to 905, after a day's tuning on the other 27 shapes: 98.9% of 7,902 windows right, 41 wrong, and no false accusation in 28,360
healthy ones. The tuning shapes on fresh seeds gave 99.8% and 2 wrong in 7,626, so unseen shapes still cost about twenty times the wrong answers. Of the 41, 37 were one
miss: the transcoder's merger was blamed for a sending host's network. Its other links' messages waited 160 to 220 ms behind the late ones, against a steady 240, and a
link had to beat the fault by a third to be cleared. Against a steady delay an eighth is now enough.

## The third held-out set

Later rules came from all five ([rare verdicts](rare-verdicts.md)), so they moved too. Their last run as a held-out set, on rounds 1100 to 1113, was right in 99.4% of 18,612
windows, with none wrong and none false in 25,912. Five more were then written from how real jobs work, though this time after reading the judges.

| shape | what is healthy in it, and might not look so |
|---|---|
| actors with batched inference | servers hold requests on a timer; all wait while the learner trains |
| mixture of experts | some expert always has a fifth more records, for a few steps |
| training by gossip | a message is read a step after it came, and wakes nobody |
| merge tree | chunks lie unread until their child's turn; waits `on` a parent span three levels |
| replicated log | every broker leads and follows, so its delay shows in its neighbours' answers |

**First contact**, rounds 3000 to 3005: 95.5% right, 301 wrong, and 12 false accusations an hour. The engine from before those
rules gave 95.5% and 306 wrong. So a round of fixes that took the second set from 99.0% to 99.4% did next to nothing for the third, and 99% on one held-out set promised little about the next.
Nearly all the wrong answers blame the network for messages that lay unread, and nearly all the silences come from a path that ends at a timer. We read a few cases to say that much, and changed no
rule for them. One change came after that run, from a tuning case, and moved none of its figures.

## Left out

Workers do not compete for cores or bandwidth, so a slow host is a factor and not a cause. Collectives do not cross
simulated links, so network faults do not slow them.
