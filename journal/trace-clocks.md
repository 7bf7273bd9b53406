# Clocks in trace files

## The problem

A trace file has each worker's own clock and nothing to check it against but its messages. The plan was to shift each
worker by the least that makes every message arrive after it left. Worked through on paper, that fails twice. A sink or
a last stage whose clock is *ahead* breaks no bound, so its error stays as a slow network. And in a pipeline, the least
shift makes one link into each worker quick and leaves the others slow by the senders' errors.

## The options

| design | verdict |
|---|---|
| The least shift alone | Kept as one of two candidates. It is right wherever messages go both ways. |
| Least total delay, as a linear program | Not built. It needs a min-cost flow every second, and with two-way links the total is the same for all offsets. |
| Merge clusters along their quickest link | Not built. It can lock a slow link in as quick, and make all the others slow. |
| A fit by medians of *waking* delays, then the least shift | Chosen as the other candidate. Other messages give only bounds: they may have been queued, and would make a straggler's backlog look like its clock. |

The fit must leave fewer slow links and less delay. Later in a trace it must also be something that a clock can do:
drift, or a step that left a hole or frozen stamps. A collective counts as a message from the member that waited least,
which is the last to enter on any clocks.

## What went wrong on the way

- **Heeding bounds too early.** A clock placed by way of the slow link dragged its neighbours along, and left them 40 ms
  off. Medians now settle first, and bounds come second.
- **A tolerance that followed the delays.** Steady drift raised it as fast as the error grew: 5.75 ms off after 11 s. It
  now comes from the quickest stretch so far.
- **A fixed least tolerance.** A training job with true clocks and 46 s steps was moved by up to 3.7 ms. The least
  tolerance now grows with the stretch.
- **Believing host names.** With one source 60 ms behind its host, quiet Flink had a false slow link in 7 windows. One
  slow message within a host, at the start, now parts its workers.
- **Doubting everyone around a step.** That silenced true link faults for 3 windows. Once the step is found, only the
  clocks that made it carry the doubt.
- **Calling a worker's slow network ambiguous,** because its direction is. That lost all 4 windows of the fault whenever
  any clock was off. The culprit is the same either way.
- **Matching everything.** With 1,000 workers that all talk to each other, 6M events took 17 s of CPU, most of it here.
  Sampling about twelve links a worker took that to 2.7 s, with offsets of up to 1 s found to within 142 µs.

## Results

The ten recorded traces were restamped in ten ways: every worker up to 20 ms or 2 s off, every host off, one worker ahead
or behind (four ways), drift of up to 500 ppm, and a step each way. In 98 of the 100 all five graded windows had the
true verdict, and no run accused anything wrongly. Several of the fixes above came from these runs, so that is an upper
bound. The two misses are the slow way between two hosts under large offsets: only the round trip is known, and the
engine then accused nobody. The accuracy suite's four clock conditions gave no false alarm in 1,802 healthy windows.

## Steps

Fresh seeds showed a slow network after a step in 7 of 280 healthy traces, all one-way pipelines, often to the end. We had held that a
stretch with a step inside it is one that no offsets fit. That is so only where messages go both ways. In a pipeline some offsets
always fit, and these were wrong, because each link keeps its least delay, from whichever side of the step. Later stretches could not
undo them: the clocks that then had to move had no scar.

Now a step is believed only once two stretches in a row agree on it, both solved from the offsets before it. It is fitted as one
event, of one size, to the links less the delays that they already had. The scars decide which side moved. That took the 72 false
windows to 2, and the rest took longer:

| miss | root | now |
|---|---|---|
| A host's workers were corrected seconds apart. | A short step hides among ordinary holes, and a broadcast has equal stamps too. | Sends weigh less in a scar, and an unclear step is placed by the first message that it made early. |
| The same, a minute late, in a recorded training job. | The early direction had a second of slack. | Also by the first stretch in which a link was slow by the step's size. |
| A source's real 330 ms delay passed as a step back. | Any broadcast of 8 was a scar. | The equal stamps must be a quarter of what it would make in that time. |
| A delay just above the stated doubt. | The doubt was the step's size exactly. | It has a margin. |
| A source's 21 ms step back was its slow network, for 9 windows. | It had five events in that time, and a scar needed eight equal stamps. | Two more than the life had in its earlier stretches are enough. |
| A step back was a run of 1.2 s. | Frozen stamps put all the time into one run. | Runs across a step are not measured. Spreading the stamps evenly would have made short operators look slow instead. |

One wrong turn: placing every move by the links that it slowed. In a trace's last stretch a slow link may be the only one heard,
and the harmless move that this causes was carried back to the fault's onset. Only a step with an early message is placed so.

The second and the last came from stepping the real recordings at random, not from the simulator. Of 209 such steps, two still
give a wrong slow link: for 8 windows in a training job, which we have not traced, and for 5 where the step equals a real delay.

## Errors that show late

A merger's clock was 852 ms off, and for three seconds no message from one host woke it. When one did, the clock could neither have drifted
nor stepped that far, so a slow link was accused for 19 windows. But every earlier message had been at least that old too.

The aligner now keeps each link's quickest passage. A move that all of them allow, and that slows no link that was quick, is an error that was there all along.
Our first version applied it from the current stretch on, and the hole that this left was a pause of a healthy worker. It is now applied to the earlier stretches as well.

Two hosts with waking messages in one direction only are still wrong: their offset passes as the usual delay.

## What cannot be known

A delay on the only links of a pure source or sink is its clock error, as far as messages can tell. We chose the miss
over the false accusation. The exception is a trace whose workers all end on one nanosecond with no early arrival: a
simulator or a single recorder wrote it, and it is left alone. A delay of under 3 ms that begins on such links passes as
drift. And a step of the same size as a link's real delay can turn that link's direction round.
