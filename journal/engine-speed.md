# The engine's speed

## The problem

The first whole run at 400 workers and 60M events a second took 5 cores and 5.7 GB a peer, against goals of 3 and 1.5.
Delivery, disk and etcd need up to 1.5 of those cores, and `analyze` should do that rate on one, so the engine has about
16 ns an event. On an exported bundle it took 50 to 67, and perf showed where:

| share | what |
|---|---|
| 21% | probing send tables. Each was built with its timeline, and had left the cache when the stitch came to it |
| 20% | the timeline's builder |
| 12% | the rest of the stitch: sorting receives by sender, and an 88-byte record for each of 160,000 links |
| 13% | decoding |
| 20% | the kernel, mostly page faults: every slice allocated its 100 MB afresh |

All figures are from a 2.6 GHz AMD EPYC virtual machine with 32 vCPUs, at a load average of 30 to 120. It has no
performance counters, and one binary's CPU time varied by half from minute to minute, so old and new always ran side by
side. `build/engine_bench` gives the same measure with no cluster.

## Designs that would avoid the work

| idea | verdict |
|---|---|
| Keep nothing after the survey, and rebuild a timeline when a path visits it | Not built. Paths merge, but they start at outputs, and in the virtual job every worker has one in every slice. Everything would be decoded twice. |
| Totals from sums of the codec's columns | Not built. A run lasts until the next run or wait, across sends, and the judges want the longest run and the time in runs that touch no message. All of that needs time order. |
| Match only a sample of waking receives | Not built. At 1,000 workers a link has a message or two in a slice, and a slow one must still be found. |
| Find a send by its link's run of seqs | Not built. Seqs may skip or repeat, so a hash table would have to stay as well. |
| No array of events between the codec and the builder | Built. The builder is inlined into the codec's merge, and the format did not change. |
| Free a slice's timelines after its walk | Built. The next window's look-ups decode again the few senders that they need. |
| Store only links that may be reported | Built: two running thresholds and a falling hash limit give exactly the old choice. |

## What was done, in order

| step | ns an event |
|---|---|
| at the start | 36 to 41 |
| builder fused with the merge; receives gathered by sender; a sender's index made just before it is probed; arenas | 23 to 27 |
| 16 numbers unpacked at once; less state in the builder; a chained index, built with no branch; links outlined with no branch | 18 to 19 |
| the stitch's index in scratch memory, and made again only for a walk or look-up | 16.5 to 17 |
| messages counted from the columns, not in the builder | 16 to 17; 23 in the worst pair |

The first and last rows are three fresh seeds at 400 workers, and the others one seed at 100 or 400. None of these steps changed a
report: I compared the recordings in `tests/data`, six exported bundles and, with a throwaway fuzzer, every answer's bytes
for 400 random jobs with gaps, restarts and repeated seqs.

Memory comes from an arena of huge pages, which passes them on to the next slice on any thread. With ordinary pages in the
same arena the steady cost was 23 ns against 19. The first touch of a huge page is slow on this virtual machine, though:
the first window takes one to three seconds more, which is a large part of `analyze` on a short bundle. I tried no other
malloc, since the arena takes nearly all the bytes.

## Wrong guesses

- **That mispredicted branches ruled the builder.** Replacing its `switch` with tests changed nothing (25.7 and 26.0 ns).
- **That memory did.** Ten workers, whose slice fits in the cache, cost the same for each event as 400. A loop of
  independent additions ran at only 7.5 instructions a nanosecond, and the engine at about 5. On a busy machine the
  number of instructions is the cost, and every later gain came from counting them.
- **That a builder with no branches would win.** On paper it does every kind's work for every event: 50 to 67
  instructions against about 45 for the tuned one. I built it only later.
- Prefetching the scattered receives further ahead (16.6 against 16.1), and prefetching the encoder's scratch (21.8
  against 21.0, and worse in another pair), gained nothing.

## A builder with no branches

I built it after all, to pay for [packing the timelines](slice-memory.md), and with no change of format. One loop restores
time order. The worker's state machine then runs on 64 events at once, a bit for each, with a carry through a sum standing
for "still busy". Each set that it finds is picked out for a short loop of its own. The scalar builder is last in e59b725.

Here old and new ran at once on one core, which gave both the same neighbours.

| ns an event, in used memory | before packing | packed, old builder | packed, new builder |
|---|---|---|---|
| with AVX-512, against the first | 15.1 to 15.7 | | 14.6 to 15.9 |
| with AVX-512, against the second | | 16.4 to 18.0 | 14.1 to 15.1 |
| with AVX2 alone | 17.6 to 18.3 | | 13.9 to 14.6 |

The rows are from different minutes, and cannot be compared with each other. In fresh memory the first two windows took 15 to
28 ns an event, from 16 to 45. With seconds of backlog, or 2,500 small workers, it is about 5% slower than before packing.

- **I expected to save 5 ns, and saved under 3.** On paper the passes add up to about as many instructions as the old loop, and on
  a shared core those are still the cost. The profile is now flat: no function is above 8%.
- **The first version was no faster at all.** One loop that I took to be vectors was not, for 1.9 ns, and the loop over
  waits still branched on how each ended.
- **Without AVX-512 it was a third slower than the old one.** I had written the packing with 64-byte vector types, which GCC
  handles badly on narrower registers. Plain loops over the lanes are as fast with AVX-512. The decoder got an AVX2
  loop too, which is most of that row's gain, and the tests now run all three kinds of instructions.
- **In lock step it is slower.** With every worker woken every 25 to 40 µs the survey took 4 to 14% longer, and the walk, which
  then rules, 6 to 25%: a hop now reads a dozen columns. With two workers at 500 ns the walk took 38% longer. Memory fell by over half.
- Prefetching a sender's next receive 24 events ahead, and sharing scratch memory between passes, gained nothing.

## A fifth less again

A bundle went at 46M events a second on a processor with only AVX2, and the goal needed 23% less time. The profile was flat, so I
counted instructions with cachegrind (about 160 an event) and went through the passes one by one. For timing, the old engine and the new
were linked into one program under two namespaces, and took turns at each question of each slice. That compared every answer's
bytes, and gave ratios within about two points at 32 workers, at a load average of 30 to 120. All of this is with `HOLDUP_VECTORS=avx2` on
a processor that has AVX-512.

| step | survey at 32 workers, against the start |
|---|---|
| arenas share huge pages; the places of 32 numbers are worked out at once | 0.95 |
| merge, sets and picks go 1,024 events at a time; records are summed by group; operator and tag share a column | 0.85 |
| a send's identity is two words | 0.85 |
| gaps are summed while they are in the cache; loops that waited on one accumulator have several | 0.79 |
| a link's delays are summed with vectors; twice as many chains | 0.78 |

| fresh seeds, at the end | AVX2 | AVX-512 | neither |
|---|---|---|---|
| 32 workers | 0.77 | 0.77 | 0.68 |
| 1,000 workers | 0.81 | 0.88 | 0.70 |
| 2,500 workers of 10,000 events a second | 0.89 | 0.91 | 0.79 |
| 8 workers of 2,000 | 0.97 | 0.98 | 0.90 |

The walk takes 15 to 40% less. `analyze` on a fresh bundle took 0.77 of the CPU time, with both versions running at once on one core.
The bytes kept for each event did not change. 4,000 random jobs, some with damaged segments, gave the same answers on all three kinds of instructions.

- **Fewer instructions were not always less time.** Matching went from 60 instructions to 45 for under 2%: a fifth of it was wrong
  guesses at the end of a chain.
- **GCC's vectors are fragile.** Writing `-= equal ? 255 : 0` for `+= equal ? 1 : 0` made the whole survey twice as slow, and
  the sums of a link became vectors only at the third wording. Counting a segment's groups is now written out.
- Searching a packed column in place took 5.6% against 3.4% for unpacking it and calling `wmemchr`, since a seq recurs on many links.
- Prefetching packed rows, a segment's bytes, or a sender's next receive gained nothing. Without the prefetch that is already
  there, gathering the receives takes over twice as long.
- Huge pages are not free. After three idle seconds the host has taken them back, and the run then spent 0.10 s in the kernel against
  0.07 s before. That is why `analyze` now keeps old slices decoded only as far back as windows ask: 64 MiB in all, from 80.

The merge and the gathering of receives are now the largest parts, at about 8% and 7 to 11%.

## Paths that never merge

A lock-step shuffle, in which every worker is woken every 40 µs by a different one, made a cluster fall behind at only
15M events a second: the walk visited every wait, one slice after another. A cap on live paths would not help, since that
job has only 100. What costs is hops, so those are rationed. After 8 hops in a slice a path is *quick*. Once quick paths
have spent the slice's allowance they pair off, and one goes on with the votes of both, chosen by a lot weighted by votes.
A path that sits on a straggler or a slow link hardly hops, and is never touched. The bundle went from 12.7 s to 3.2 s,
and neither the accuracy suite's scores nor any recording's reports changed.

My first version kept at least 8 paths by counting all the places that were waiting to be walked. Those include starts
that the walk has not reached, so a path could be parked with none alive, and 1.4% of a window went to `input`. It now
counts quick paths alone.

## The worst cases

These are from before the timelines were packed.

| `engine_bench` | ns an event | bytes an event, with the segments |
|---|---|---|
| 400 workers | 17 to 23 | 20 |
| `--workers 1000` | 18 to 20 | 19 |
| `--islands 4` | 17 | 20 |
| `--between-halves-ms 80` | 17 to 19 | 24 |
| `--backlog-seconds 3` | 29, of which the audit is 6 | 23 |
| `--workers 2500 --rate 10000` | 46 to 54: a segment has only 1,000 events, and every receive in one that small is matched | 23 |

With islands, and with 80 ms between the halves, the straggler is not named in the benchmark's two windows, by the old
code or the new. With islands a cluster did not name it in ten.

Memory for each event fell only from 23 bytes to 20. What a peer gains is that it is freed sooner and shared between threads.

`analyze --threads 1` on a bundle of 240M events took 4.2 s of user time, and 0.7 to 3.5 s in the kernel, at a load
average of 76: 31M to 49M events a second, from 15M to 20M. That misses the goal of 60M. It was never timed on a quiet machine.
With packed timelines and [no horizon in memory](slice-memory.md#the-horizon-of-a-bundle), a bundle of 364M events went from 39 to 49M events a
second to 66 to 75M, in three pairs with AVX-512. Most of that is the kernel's time.

## The shipper

It called the cutter once for each event. It now borrows a stretch of the open segment and fills it in one loop. Beside
the unchanged packing code in the same profile, draining and adding fell by 40%, but that is a tenth of the whole: side by
side, `client_bench` gave 21.7 and 23.5 ns before and 19.4 and 21.0 after, and under heavier load 30 to 33 against 29 to
35. So the goal of 20 ns is met only on a quiet machine. The rest is mostly the ring and the sort into groups, both of
which touch memory that has left the cache. [The client library](client-library.md) tells what was done about that.
