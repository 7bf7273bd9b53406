# Making 60 million honest events a second

Every speed figure rests on `synth --virtual`. It has to be cheap, split over machines with no communication, match every
receive to a send, and let a fault really delay others. The last two pull against the second: a worker's send times depend on what it
received, and so on the whole job.

All figures are from one shared 32-core EPYC virtual machine, with a load average between 4 and 50, and are single runs.

## Designs considered

Only the last was built. The costs of the others are estimates.

| design | why not |
|---|---|
| Every part simulates the whole job, message by message | 14M messages a second at 20 to 40 ns is a third to half of a core in *every* part, and more than a core at 1,000 workers. |
| Workers take messages in a fixed order, so times follow from a cheap recurrence | One late message blocks its receiver, and soon everyone. A 40 ms link would cut the event rate several times over, so the benchmark would go easy just when the answer is timed. |
| Supersteps: all send, then all receive | Nearly every message is already queued when it is taken. The analysis matches only waking receives and a sample, so this would flatter it. |
| Replay a recording, shifted | No fault dynamics, and a codec could learn the repeats. |
| **A shared timetable, and data by hash** | Chosen. |

Every thread works out, for all workers, a few instants in each 50 ms epoch: when the stream ends, when the watermark is in, when `enrich` is
done, when the output comes. That part is an exact simulation of the watermark's messages, and is where faults spread. Data messages
are a hash of (sender, slot) through an invertible shift, so a receiver lists its own without simulating a sender, and then queues and serves them
locally. A late epoch makes the next one larger, which keeps the event rate up while latency rises.

What it gives up: a data message's lateness does not move its receiver's sends, only its `enrich`. Paths from data messages are therefore short, and
the long ones run through watermarks. Work that would overrun a fixed send is cut short and made up before the next wait.

## Measured

- Generating costs 41 ns an event (7.4 s of CPU for 3 s of 400 workers, with the library off), so about 25M events/s a core. With recording and shipping,
  60M events/s takes 5.6 cores. The profile is flat, so it was left alone.
- A segment holds 2.4 to 2.6 bytes an event at 160 to 400 workers, and 3.4 at 2,500 small ones.
- At 32 workers, output latency (p50, 6.9 ms when healthy; faulty for two thirds of the run) was 14 ms with a straggler, 27 with a hot key, 47 with a slow link and 37
  with a slow network; pauses took p99 from 8 to 155 ms. The event rate stayed within 9%.

## Wrong guesses

- *Record an epoch ahead of time, and let `holdup_advance` hold it back.* The library cuts a slice as soon as it sees a later event, so slices would have
  reached the cluster before they ended, and close-to-report would have looked better than any real job's. An epoch is now recorded after its last output.
- *Small rings are free, since a virtual worker can wait.* 16,384 entries, in place of 65,536, save 600 MB at 400 workers. But large
  epochs overflowed them, and each worker in turn waited for a 10 ms round of the shipper: the load fell 5 to 20 s behind with a hot key, pauses or 80 ms between
  halves. Once all of them waited together, the lag in those runs was 0.1 to 0.6 s.
- *Data alone will show a slow link.* A worker used to wait for the last data message on it. At 1,000 workers and 8,000 events/s a link carries under two
  messages a second, so the fault hardly mattered and 18 of 20 windows named nobody. Watermarks now cross the named link, as they cross all in the real job.
- *The order of taking messages does not matter.* A worker that waited for a late watermark left later messages in its queue. holdup rightly concluded that they had not
  arrived, and accused its network in place of the one link. A waiting worker now takes whatever comes, and a test holds it to that.
- *A healthy worker busy 30% of the time.* A fourfold hot key then saturated it and cut the event rate by 21%. It is now 25%.

## The real job

- **`enrich` holds records for the watermark.** Eight workers on two cores can each use only a few percent of one, and a straggler among small
  batches would add microseconds to the latency. With the work behind the watermark, all of it is on the critical path.
- **Work follows the machine, and worker 0 decides it.** A fixed cost a record either overloads two cores or is invisible on 32. If each
  machine chose for itself, unequal machines would run unequal jobs.
- **A hot key adds records.** It first redirected them. On two shared cores the others then got lighter, latency went only from 24 to 26 ms, and one run
  of two accused nobody.
- **Keys are salted finely.** On two overloaded cores the same healthy worker, number 5 of 8, was accused in three runs of six: its `enrich` really took 1.2 to 1.6 times
  as long. The likely cause is that it had the most keys, and the kernel preempts the thread that has used the most. `SCHED_BATCH` made no clear difference, though those runs had cores
  to spare and accused nobody either way. On an overloaded machine a thread can be a real straggler, and holdup will say so.
- **TCP, all pairs.** UDP would need one socket a worker and no start-up, but also retransmission. A machine with one of 1,000 workers needs 1,000 descriptors, which is
  fine; one process is limited to about 140 workers under a limit of 20,000.

With that, eight healthy workers and a three-peer cluster on two cores ran for 20 minutes without a finding in 1,202 windows, though other work shared those cores.
Forty-eight workers on a machine with no idle time saturated, and a healthy worker was then accused in 3 of 59 windows; that size has not been judged on a quiet machine.
