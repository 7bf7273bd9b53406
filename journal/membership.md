# Sources state what they recorded

**Problem.** Peers worked out who was alive from gaps in segments. Each false `complete` was mended with another hint:
introductions, repeated ends, news of late segments, rivals, owners, runners, idlers. The job's record had 31 fields,
and 8 of 20,950 fresh seeds still failed, half of them with a false `complete`. Three bugs could be shown on real processes:

- A process reopened an ended worker and exited during an outage. Nothing said that the worker had run.
- An old process repeated its end, and so hid the death of its successor.
- A process took an end back by opening and abandoning a new life, which silenced a successor that had finished.

They have one cause. Silence meant "ended" or "lost" depending on hints, and the hints were kept in holders' memory and
not ordered with the windows. [launches.md](launches.md) describes that design.

**Choice.** Silence always means "lost". A source says hello, closes each window with a watermark, and says goodbye. These
are stored and fenced like segments, and one pure function decides. [The manual](../src/assembler/README.md) has the rules.

## Options

| question | choice | why not the others |
|---|---|---|
| Where do sources register? | At the holders, where the fence orders everything. | Leases in etcd are not ordered with windows. Entries in the ledger race with the seal, as rivals did. |
| How long does a window wait for an unknown process? | The whole grace, if any declared worker did not run throughout. | Waiting 0.5 s gave false `complete` reports. The price is that first reports, last reports and those of resting pools take 6.3 s. |
| How is a statement stored? | In an envelope with a segment's header, keyed by a hash of its contents. | A key made of the source's id lets an earlier hello shadow a later one that was acknowledged. A store of its own needs its own sync, recovery and votes. |
| When is a watermark sent? | After its window's segments are settled. | Sent with the last slice, it saves one request a second and one sync of latency. But every poll would then have to list keys from all ten slices' holders, up to 3 MB a reply. Now a poll lists source ids. |
| Which of a worker's lives is its latest? | The one that ran last. | By the time of its start, a second launch that is killed leaves its workers listed for good, though the first then finishes them. The price: a cut-off process that fails after its successor has finished does list the worker. |
| One stream for a job, or one for each generation? | One. | With one for each, a source must learn of the change and send again, and two generations cannot both be open. That was the closing phase. |
| Where is the table of sources? | Under a key of its own, written only when it changes. | In the job's record, 16,384 workers would add about 400 kB to the ledger each second. |
| Does a job whose workers all rest get reports? | No, unless a source is silent. | Watermarks would otherwise give an idle process a report a second for ever. |

## Evidence before the build

Two exhaustive models came first. One source, three windows, lost messages and a holder that loses its disk: the four
invariants hold in 13.8 million states. Each of these mutants broke one: a fence that hears one holder, an emptied holder that
votes, one copy as an acknowledgement, silence taken for idleness, a watermark that names no segments, departed sources
forgotten at once, and `missed` covering only what was known to be lost. The same search shows that no design can list a process
that nobody has heard of, which is why the third promise is worded as it is.

The second model opens and closes a job under holders that may act on any past revision. No acknowledged hello is stranded. That fails if the
last window ignores the newest span, if reopening skips undecided windows, if holders ignore spans, or if a seal that finds a hello
keeps the last window.

Letting holders accept every launch was not enough for rolling updates: five overlapping runs of one size made 40 of 100 reports say
`restarting`. Hence `handed_over` in the manifest.

## Evidence from the build

`tests/assembler/attendance_model_test.cpp` runs the real function over every script of one source in five windows, two in two, and
three in one, with five fates for each source's window. Once, we also ran two sources over three windows: 8,320,548 seals, and no violation.

We then took out 32 conditions of the function, one at a time. Thirteen of those mutants passed all its tests. Three of the conditions were needless and are gone, and the
other ten now have a test each. Every mutant that failed was caught by a story test; the exhaustive search checks safety only, so it cannot see a rule that spares a listing.

## Wrong guesses

The model tests passed at the first try, and the simulation and real processes then found these faults within the hour. All were in
rules that no model had covered.

- **"The older source is analysed" needs care within a slice.** The first version displaced a younger source wherever the older one's stated life
  reached the slice's close. A worker that moved cleanly to an older process in mid-slice was then listed as `refused`. And with no watermark
  from the older source, twins were summed. Displacement now goes by segments, and spares a life that stops where the other begins.
- **A worker that rests in a hello is not safe.** We left it out of `missed` if its life had ended before the first unacknowledged window. A slow
  hello can be filed after the worker was opened again and those windows were sealed. Only a goodbye rules that out.
- **Losing the job is not being replaced.** A source expired at once when another launch took over. A job that was 7 s late then expired in favour of
  a stray with one worker. Now the successor must have another `run`, or have started all its workers.
- **"After its segments are settled" cost whole windows on a full store.** A segment that reached only one holder is sealed, but its source never hears so, and
  kept its watermark back. With stores of 8, 12 and 13 windows, 111, 46 and 30 of 269 reports were partial, about twice as many as under the old design. We first blamed the
  room that statements take. Filing hellos on two holders and not three gave 108, 40 and 27, and giving statements no overdraft 102, 43 and 29. Letting watermarks pass
  a holder's back-off gave 115, 45 and 30 by itself. Printing each partial window's events showed that most were whole. A *provisional* watermark, sent 2 s late while any holder
  is full, together with passing the back-off, gave 68, 14 and 16. Sending watermarks early always would make every window wait out the grace after an outage.
- **A report has rows only for its own launch's workers.** When 4 workers stopped and 6 began within a second, the old launch had the window, and two workers'
  acknowledged events were only under `missing`. A checker written from the manual called them lost. The larger launch now has such a window. Beside a stray they are still only there.
- **The holders' cache was keyed without the number of workers.** That was safe while each generation had its own stream. With one stream, a slice that was surveyed
  ahead for the old launch wedged the job after any rescale.

## Cost

One call of the function in a steady job, best of five, on a shared and heavily loaded machine. It runs on the peer's loop and has not been tuned: it is all ordered maps.
Jobs of many thousands of workers will want it by range, or off the loop.

| sources | workers | time | table, written only when it changes | statements a second |
|---|---|---|---|---|
| 1 | 8 | 0.004 ms | 0.2 kB | 0.3 kB |
| 8 | 400 | 0.5 ms | 10 kB | 14 kB |
| 1,000 | 1,000 | 2.8 ms | 55 kB | 117 kB |
| 1,000 | 16,000 | 59 ms | 462 kB | 646 kB |
| 16,384 | 16,384 | 235 ms | 917 kB | 1.9 MB |

## What a checker of the old promise still objects to

A random fault campaign on real processes (13 jobs, 287 processes, 17 faults, 2,918 reports) found one report that it calls needlessly partial. A pool's job began
0.14 s before a window's close, and one of its workers was first opened in the next window. The old library then sent empty segments back in time, to say that the worker
had not begun. Now a complete report means that every declared worker has started, so that window lists it. Such a job can draw this in its first window on any run.

A second campaign took two or all of the peers down for up to 13 s (15 faults, 2,249 reports). It lost no acknowledged event. The losses that it found unlisted and never told were those of processes that
started and exited during an outage, which no design can list. It also showed pools being called `restarting` for some seconds after such an outage, as their
workers were silent and then began again. We did not check whether the old design did the same.
