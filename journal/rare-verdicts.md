# Rare verdicts: the last wrong answers on known shapes

This is about the judge of engine 3, which [a new one](judge.md) has replaced.

## The problem

Held-out rounds had 3 wrong and 9 false windows, stops were right in 91% and slow stages in 87%, a healthy Flink join drew a slow link, and healthy
LAMMPS was accused in a sixth of its windows. We saved the observations of 13,500 cases and replayed only the judges, in 30 s, after each change.
On those cases, which we tuned on, wrong windows went from 81 to 11 and silent ones from 500 to 311. It did not carry over to
[new shapes](accuracy-suite.md).

## Each miss and its root

| miss | root | now |
|---|---|---|
| A receiver's stops were a slow link. | One or two late messages among quick ones fit both, and the link's evidence counted as strong. | It is weak, so a stop has four windows in which to fall in a run. |
| Stops among 80 ms runs were silent. | A pause had to be four times the usual longest run. | An overrun and a late waking of about one size are a pause. That removed 86 silent windows. |
| A healthy Flink join had a slow link for 10 windows. | One late wake-up was remembered, and every queued message then confirmed it. | A queue confirms nothing if the receiver's runs are nearly as long, or if it is four times the remembered delay. |
| A mended link stayed accused. | It was remembered by the quick messages of its last window, which any queue exceeds. | By its slowest. |
| A server that caught up was `skew`. | It was idle while it fell behind, so it had no debt; and of two instances it was its own median. | Unread messages make a debt, and each of two is set against the other. |
| A stage that was slow from the start was silent. | Bounded queues never grow. | A source that is blocked most of the time shows as much. |
| The wrong link of a stall, for good. | The receiver's quietest sender was a step ahead, on another channel. | A message on the channel read last, and older by half its interval, counts as much. |
| `stalled` on a slow link. | The link had just delivered, or no step was known yet. | Both allow more time. |
| A host was named for one process. | Its other workers only waited. | Some worker outside the process must be slow. |
| A mild straggler among 100 uneven workers was silent. | Some other worker is as long in most windows. | In a fleet, it is enough to be the only one whose odds have added up. |
| In an overload: skew, and one link for a network. | The few whole workers were taken for all. | While most lack events, neither begins, and no accusation outlives its evidence. |

## Slow spells

On a shared host a core really is 1.2 to 1.8 times slower for some seconds, as a fixed loop confirmed. The measurement is true, and the advice to restart is useless. Higher
thresholds would lose every mild straggler, so the job's own past decides: once two other processes have had spells that passed, a like one must last 20 windows.

| accused windows of 601, healthy LAMMPS | 8 ranks | 4 ranks |
|---|---|---|
| before | 109 | 106 |
| remembering a spell's last depth, against the second deepest | 8 | 54 (not yet tuned on) |
| remembering its peak, against the deepest | 2 | 8 |

The last row was tuned on both recordings. The price: on such a host a real straggler of under 2x is named after 20 windows, not three, and the first spells are still named.

## Batching timers

A server that holds requests for a millisecond ends every path as input would, so actors with a hot key "kept up with their input". Following the path through the
timer is the real cure, but a source that takes a credit and then waits for input records the same events, and its idle time would become a cost.

The paths from late receives start everywhere, and were already walked. They now count for half when they cover half of the window and twice what the outputs' paths do, and no worker is
plainly a source. On rounds 3000 to 3005 the actors went from 261 silent windows to 81, and no case of another shape changed. Using those paths alone gained 2 more windows. A slow learner is still missed.

## Cold starts

Warm-up was counted from a generation's first window, and a Flink job can idle for longer than that before its input comes. It now starts again whenever a window
has four times the events of any before it. Of 42 recorded cold starts, two had accused a TaskManager, and now none does.

## First contact with three more shapes

A discrete-event simulation, a multigrid solver and two-phase commit were written without a look at any verdict. This is their first run, with the two older
held-out shapes, by the engine of `12d7b60` (`--held-out --first-round 4000 --rounds 6`):

| shape | owed | right | wrong | false, of healthy |
|---|---|---|---|---|
| event simulation | 1,550 | 100.0% | 0 | 0 of 2,244 |
| multigrid | 1,628 | 98.6% | 62 | 51 of 2,204 |
| transactions | 1,542 | 100.0% | 0 | 0 of 2,228 |
| experts | 1,678 | 100.0% | 0 | 0 of 2,196 |
| replicated log | 1,531 | 99.5% | 2 | 0 of 2,208 |
| all | 7,929 | 99.6% | 64 | 51 of 11,080 |

Two rules have since come from the multigrid, which then had no miss on those rounds:

- **The root of a tree was a hot key.** It does run the coarse levels four times as often as most. More runs of the usual size, in an operator that is not the
  worker's main one, are now a role unless they are new. They looked new at first, because the habit took the median of all instances and the contrast that of the others.
- **A frozen worker was a dead link.** A message had to be older than the silence by two of its intervals, but the silence is known only to a slice. It is now at least two slices.

## Wrong turns

- **The channel read last is a sign of its own.** It fixed two stalls and broke two, where all the unread messages were of one step. Asking for a receive after the send broke a third.
- **Leading alone, in any job.** It named the slow spells of four LAMMPS ranks sooner. It now needs 24 others.
