# The client library

It runs inside other people's processes, so each choice was made first for what it does when things go wrong.

## Reading the clock

`clock_gettime` costs 22 ns, against a budget of 15 for a whole event, and the cycle counter 9. Storing raw cycles and
converting them in the shipper would leave `holdup_now` and the `_at` calls on a different clock from the others. The
usual alternative, a scale and an offset behind a sequence lock, lets a descheduled shipper make the job spin. Instead the
scale is measured once, over 20 ms, and only the offset moves: one atomic word, corrected every round. The counter is used
only where the kernel itself chose it.

The benchmark's loop takes 16 to 23 ns an event with the library on, and 10 to 12 with it off. Before the ring prefetched its next
places it read 24 to 28, and there was no "off" column to show how much of that was the loop's own mispredicted branch.

## Saying what was dropped

If a full ring only counted its drops, the gap would be written when room appeared, in a later window than the one that
lost events, or never. So the ring keeps its last place for a marker with the time of the first drop. `end` and
`holdup_advance` bypass the ring, so they cannot be dropped. A relay serves many workers, so it keeps the first and last
time of loss for each, and the shipper opens a gap in every slice between.

`buffered` is the difference of the other counters, read in an order that keeps it from going negative. That alone would
make the identity true by definition, so the tests compare `acknowledged` and `dropped` with what fake peers decoded.

## What to give up when the buffer is full

Dropping the newest is simplest, but after an outage it delivers a stale minute and loses the seconds that the engineer is
asking about. So the oldest segments shrink to notes of their counts. One that was ever sent cannot, since a holder may
have the original under the same key; it can only be dropped whole.

The first rule dropped the very oldest whenever unsent segments were under half the backlog. Seeded random faults found a
run in which nothing was acknowledged in 12 s: the budget was about one slice, so each new slice evicted the one in
flight. That frees nothing, because the network still holds the bytes. Now anything unsent shrinks before what is in
flight goes. It did not rescue a budget that small under constant faults, and the test now demands full delivery once the
faults heal.

## A clock that is wrong before anyone can say so

Segments must be cut whether or not a cluster answers. I considered decoding and restamping them at first contact, and
rejected it: it is a second cutting path, for a machine that is both far off and started during an outage. Events wait up
to 300 ms in the rings, which covers the usual start. After that they state an uncertainty of 1 s. An error within that is
slewed out, because a step would look like a pause to the analysis. A larger one drops what was held and starts new
incarnations, since after a step backward the old keys would be used twice.

## Delivery

Delivery uses callbacks where the peers use coroutines, because an exception that leaves a coroutine's scope ends the
process, and here the process is not ours. State is kept for each batch of a slice and not for each segment: a minute's
outage of 400 workers is 240,000 segments, and every reply would have walked them. A slow holder is passed over only for
one that is not slow as well, or overload would add a third copy of everything.

Against a real three-peer cluster, with one peer paused for 3 s and, in another run, the only seed killed, every recorded
event was acknowledged and in a complete report.

## The shipper's cost

The goal is 20 ns an event. Cutting and encoding take 14 with warm caches, but the running shipper took 49 to 55 on a busy
machine. By the time that it reads a ring, the records are in another core's cache, and by the cut its own copy has left
its cache too. Prefetching at those three places gave 36 to 39 in the next run and 23 to 27 in a later one; the machine's
load changed meanwhile, so the gain is not well measured. It is still a miss.

Measured against real peers, the figure turned out to depend most on the number of workers: 60, 36 and 26 ns for 1, 4 and 32.
With 32, a quarter went on draining and a third on sorting into groups, both in cold memory; packing took a seventh, and the
checksum 1%. With one, the profile is flat: some 70 wake-ups a second, each with cold caches.

Records now stay in the ring until their slice ends, and every worker's pass through one warm buffer. I had feared two costs.
Clock corrections would come in larger steps, so a round that moves the offset by over 0.1 ms drains at once. And it uses up slack:
a default ring lasts 0.3 s without the shipper, where it lasted 0.4. My first rule left a third of any ring, which took room from
Flink's small ones and, at high rates, gained them nothing; those are drained in every round, as before.

| ns an event; three alternating runs on a quiet machine without AVX-512 | `baseline` tag | now | with TLS, `baseline` | now |
|---|---|---|---|---|
| 1 worker | 80 to 107 | 47 to 62 | 94 to 99 | 66 to 79 |
| 4 | 43 to 49 | 25 to 28 | 53 to 59 | 35 to 38 |
| 32 | 29 to 34 | 18 to 21 | 35 to 43 | 24 to 26 |

That includes the common beat, below, and [packing with AVX2](segment-codec.md). Draining and cutting alone, for 24 workers on one
thread, went from 11.8 ns to 10.7 with the ring and AVX2, and to 10.2 with fewer checks for each event. Sorting indexes and then
gathering the fields took 10.7, and prefetching the groups' columns 10.4. Both were better than neither with one real worker (38 to
51 and 38 to 42, against 46 to 61), so the prefetch stays.

## Sleeping through a slice

With one worker the shipper still took 55 to 84 ns. A thread that only sleeps for 20 ms, over and over, is charged 30 to 70 µs each time
on a virtual machine, or about 20 on a busy core. Fifty such wake-ups a second are 10 to 20 ns an event, before any work is done. They exist only
because a ring of 65,536 must be visited that often to ride out a burst.

| option | verdict |
|---|---|
| Recording wakes the shipper when its ring is half full | Not built. It is a system call in the job's thread, on a descriptor that the job may have closed. |
| A ring of 131,072, visited twice a slice | Not built. It keeps ten needless wake-ups a second. |
| 262,144 records of 32 bytes | 8 MiB is all that the fault harness allows the library beside its buffer. |
| 262,144 records of 24 bytes | Chosen, for four workers a process; more can spread the cost of waking. The kind shares a word with the time. |

The courier ticked on every beat too, and now ticks once a slice while each put is fresh and no peer is down. Opening a worker and closing
the job end a sleep. A job that sets `ring_events` keeps the 20 ms, since it may have raised the size for its bursts.

**A wrong guess.** I took 262,144 events in 100 ms for 2.6M a second, but a test of leaps from idle dropped at 2.5M, where the old code did not.
A burst that starts just before a cut is still in the ring after it. The shipper now sleeps only if the room that is left would last.
One loss remains: an idle worker's *first* leap, if it is to between 2.6M and 3.2M a second and lasts most of a slice, now drops some events. Any
pressed ring brings back the 20 ms for ten minutes, and the larger ring then took leaps to 6M, of which the old one dropped 5%.
Without that rule, MPI ranks at 3M events a second dropped in 35 of 36 windows, probably because a round in which a rank had lost its core
looked idle. With it, none of 18 did. The median time from a slice's end to its acknowledgement is 12.5 ms in both.

| ns an event; four alternating runs on a busy machine | before | after | bare sender | with TLS, before | after | bare sender |
|---|---|---|---|---|---|---|
| 1 worker | 55 to 58 | 37 to 39 | 11 to 15 | 71 to 84 | 52 to 53 | 14 to 16 |
| 4 | 24 to 27 | 21 to 25 | 4 to 5 | 28 to 31 | 22 to 26 | 5 to 6 |
| 32 | 14 to 16 | 15 to 16 | 2 | 17 to 19 | 16 to 18 | 3 to 4 |

The TLS columns include [gathering records](wire.md). Seven earlier runs with one worker and TLS gave 56 to 68, and 42 to 56.

One worker still misses 20 ns, and on this machine must: the bare sender takes 14, and cutting and encoding take 7.3 in a hot loop. In a run at 45 ns, a
slice's 680 µs went as follows. All of it runs in cold caches, which is why encrypting 72 kB takes four times the cipher's 18 µs.

| | µs |
|---|---|
| draining, grouping and packing | 205 |
| encrypting two copies | 75 |
| two sends, with the receivers' side of loopback | 75 |
| the courier and its timers | 50 |
| reading two acknowledgements | 90 |
| the rest: three wake-ups, and a fifth of a clock check | 185 |

| also tried, with one worker | result |
|---|---|
| Reading acknowledgements only at the next cut, by a plain sleep after each round | 42 ns against 48. Not kept: a holder that declines would be gone around 100 ms later, and every put would seem that slow. |
| Huge pages for the ring | 48 against 48. |
| Fewer checks in the draining loop, and no column of labels when all are small | 7.0 against 7.3 in a hot loop, and nothing in a noisy one. Not kept. |
| Bounding every time to the 60 bits of a packed record | About 0.5 ns more in recording, so only the `_at` calls do it. |
| Prefetching the ring three times as far ahead | No change in recording. |

## Showing 1%

A job that only counted keys in a table varied by 20% between samples on a busy machine. Hashing between the counts, and five copies
side by side on a quiet one, brought a round to about 2.5%. That is still too coarse: 24 rounds put the loss at 0.7% ± 0.4 on shared cores, and
a control that loses nothing at 0.2% ± 0.5. The CPU times, which are far steadier, give at most 0.8%, but leave out what the job's caches lose.

## Waking on a common beat

The shipper first woke every 10 ms and the courier every 25 ms, each on its own phase: 140 wake-ups a second, and 0.7% of
a core. LAMMPS on four ranks lost 3.3% ± 1.3 of its throughput, about four times that, as ranks in lock step all wait for
whichever is interrupted. Both now wake together every 20 ms of the wall clock, so that all processes are interrupted at
once, and sooner only when a ring is filling at a pace that needs it. The price is that a worker going from idle to over
3M events a second can overflow a default ring once, where it took 6M.

Afterwards LAMMPS lost 1.8% ± 0.4, and 0.9% ± 0.6 with the analyzer down (2.4% ± 1.1 before). That is 449b2ef, with four copies of
`bench/mpi/overhead.py lammps --rounds 7` side by side on a 32-core AMD EPYC virtual machine; they gave 2.9, 1.4, 0.6 and 2.3%.
It points the right way but does not prove the gain: the difference is 1.5 ± 1.4 points, and old and new were not alternated on one machine.
The shipper took 33 to 39 ns an event there. That processor lacks AVX-512, and cutting and encoding alone take 21 ns on it.
