# A real job at 150,000 events a second on one core

**Problem.** The real synthetic job made a system call and a packet for every message. On a one-core virtual machine, whose network tunnel shares the
core, about 3,500 of those a second used it up, so the job ran at 5,000 events a second and not at the 150,000 that users have. And when one worker died
the others exited, so the commonest incident of all could not be tested.

## Frames

A link's messages now leave together, once an epoch unless they fill 32 KiB. At 400 workers that is about 310 writes a second.

- **A send is recorded when its frame leaves**, and not when it enters the buffer. The other way, the first message of a frame would seem to spend most of an epoch on
  its link. It is also the one that wakes the receiver, so the path would skip all the sender's later work, which is where a straggler shows.
- **Credits ride on other frames.** Returning them half at a time, as before, would have added a third to the frames.
- **A source looks for input 25 times an epoch**, and not for each batch, which would be 16,000 timers a second.
- **Work is timed by the steady clock**, leaving out any turn of the loop that took over 20 µs. The thread's CPU clock is a system call, and a source's batch is under a microsecond of work.
  What is left out is logged, as the time for which the worker was held off.

On one-core machines, at `--load 0.2` and 50 workers, the worker takes 24 to 26% of the core, the tunnel 4 to 8% and the shipper 1%.

The events are regular: sends come in runs to one receiver. They take 1.3 bytes each, against the virtual job's 2.3, so this job is the lighter load on disks and networks.

## Coming back

Keeping and resending frames would mend a cut, but not a power loss. Watermarks that count closed epochs mend both, since the latest makes up for any that were lost. So a
link that comes up is told the latest, and the records that were on it are given up. A connection counts as broken after 5 s, because TCP's own back-off
would keep a healed link silent for about as long as it had been cut.

Worker 0 used to connect to everyone and measure their clocks once. That cannot serve a worker that starts again, or survive worker 0, and a drift of 35 parts in a million,
which we have seen, comes to 31 ms in fifteen minutes: a third of the job's latency. Now every frame carries the terms and the job's time, and nobody's clock stays behind a frame's.

## What the first rehearsal found in the job

A cut-off worker did not stop the outputs of 14 of 50 workers. With a short last row, the columns beyond its end heard nothing from it, so it had never been true
that every output depends on every worker. The last row's workers now stand in several columns. [The runs](unlanded/real-job-runs.md) are recorded apart.

## Named waits

The unframed job named the credit that a blocked sender waited for. Credits now ride on whichever frame comes next, so no one message can be named, and the wait names only the receiver.
A wait for one last watermark still names its sender's next message.

## The training shape

Training needs ranks that meet in nested collectives, in steps of seconds. Playing a whole step at once, as the other shapes play an epoch, would hold 1 MB of events for each rank
at 20,000 a second and make them in bursts. So a step is played in parts of 50 ms. A step ends when its slowest group does, and a process that plays a sixteenth of the ranks must know that time too.
Summing random layers for every group would cost each thread as much as playing the whole job, so a group's layers have one length in a step, which is a hash. Its ranks still vary within each layer.
