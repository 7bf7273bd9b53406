# The lazy engine

It was first built on 0.3.0, and the sections up to [the port](#the-port) describe that work and its measurements.

## The problem

Analysis was 11 to 16 ns of the 27 that an event cost the cluster. Nearly all of it was the survey, which decoded every event, built
packed timelines (4 bytes an event, kept until the walk) and matched every waking receive. The walk then read about 2% of that.

Unless stated, figures are ns of CPU for each event, from `engine_bench` on a quiet 32-core AMD EPYC virtual machine, with day-old seqs.
Those marked † are from a machine at a load average of 80, where everything took 1.2 to 2 times as long; only neighbours compare.

## The roofline

| stage, 400 workers | what it must do | floor | now |
|---|---|---|---|
| totals | read 270 bytes of summary and 1.7 KB of group list and index in each of 4,000 segments a second | 0.05 | 0.25 |
| counts by peer | unpack and count 0.45 peers an event: a load and a store each | 0.15 | 0.35 |
| sample | 1,000 probes a slice, each two blocks and two groups, from DRAM | 0.3 | 0.6 |
| walk | about 1,300 blocks a slice, and the tally | 0.3 | 0.6 |
| adding up, judge, report | 400 rows and 10,000 links a window | 0.05 | 0.1 |
| all | | 0.85 | 1.8 to 2.2 |

The floors are estimates, and the split of the survey is from a profile. That profile is flat: the largest entry, decoding blocks, is a sixth.
What is left is mostly first touches of cold segments.

## What each change gained

| change | before | after |
|---|---|---|
| Summaries, blocks and sampling together, 400 workers | 11.0† | 3.0† (1.9 quiet) |
| Blocks and summaries without sampling (`--full`, 200 workers) | 13† | **53** |
| Sampling, given those | 53 | 2.2 |
| Dividing a long stay among operators by sampled blocks (`--shape busy`, the walk) | 31.5†; the old engine had 23† | 1.5† (0.7 quiet) |
| Block decoding in two short loops, prefetches, and searching the index from a guess | 3.0† | no gain that noise did not hide |
| Matching a small slice in bulk, not message by message (8 workers) | 74† | 44† |
| Ranks and time-ordered gaps in place of groups and gaps by group, with the index and summary (`codec_bench`) | 3.11 bytes | 2.98 |
| Stamps of 1 µs | 2.98 bytes | 2.51 |

So laziness alone is a loss. It pays only because the sample stops the survey from touching everything.

| shape | old† | new† | new, quiet |
|---|---|---|---|
| stream | 11.0 | 3.0 | 1.8 to 2.2 |
| busy: every output has its own long path | 33.9 | 3.9 | 2.1 to 2.8 |
| lock-step shuffle | 17.6 | 10.1 | 8.9 to 9.8 |
| 4,000 sparse workers | 39.7 | 20.1 | 10.4 to 12.4 |
| 100 islands | 14.1 | 3.1 | |
| 8 workers, 40,000 events a slice, matched in full | 30 | **44** | 28 |
| segments of version 1 | 11 | | **23** |

The last two are slower than before. A small slice costs 1% of a core at most, and the old vector code for it would have been a second
engine to keep. A job on the old library costs the whole cluster about what it did, since the other stages got cheaper. Converting columns without
going through events would bring it to about 16; I did not build that.

## Choices

**One timeline, or two.** The plan was to keep the eager path for small slices and shuffles. I made every timeline lazy instead, and convert
anything else (version 1, several incarnations) into an indexed segment as it is read. That removed the packed timelines and their
arena of receives. The shuffle needs no fallback: a decoded group stays for the question, so its cost is bounded by one whole decoding.

**Finding a send.** Fixed-width identities can be searched in place, but exact ones take 36 bits a message with day-old seqs: 0.9 bytes an event more.
A dictionary of links saves 2 bits a message at 400 workers and loses at 7,000. I kept the columns by channel and decode a whole group, about
1.2 µs. A barrier's channel is a small group, so the walk's hops are cheap. Splitting a link's first seq from its steps saved the 2 bits anyway.

**Marks or probes.** A source could list a hash sample of its messages, for a join with no decoding. But a sender and a receiver with different rates
must then agree on a threshold, and it costs the source a hash for each message. The peer's probes cost nothing at the source, and their number
is the peer's choice.

**Bytes or CPU (both built).** 269f409 codes each event's rank and gap with exponential Golomb codes whose orders depend on the group before.
The next commit goes back to columns. Three alternating runs:

| | bytes at 400 workers | at 1,000 | cut and encode, best | decode whole | engine, 400 workers | shuffle |
|---|---|---|---|---|---|---|
| 0.3.0 | 2.87 | | 17.0 to 17.1 | 4.6 | | |
| columns (chosen) | 2.36 | 2.91 | 21.1 to 21.4, once 31.7 | 8.0 | 1.8 to 2.2 | 9.0 to 9.7 |
| Golomb codes | 2.11 | 2.65 | 23.2 to 23.9 | 10.9 | 2.0 to 2.1 | 10.2 to 10.7 |

(The column for 1,000 is at 50,000 events a second each.) The codes meet the goal of 2.1 bytes and break the one of 5 ns more at the source.
A quarter of a byte spares the peers about 0.15 ns, and costs the job's own machines 2. Take them if the network or the disk is what binds.
Of the 2.33 bytes in one slice, identities are 0.94, gaps 0.57, ranks 0.37, records 0.32, the index 0.12 and all else 0.02. The entropy of ranks and gaps
together is 0.51. A Huffman table for each segment would reach it, but a reader would build 400 sets of tables to decode three blocks of each.

## Wrong answers that sampling would have made

The survey used to list nearly every waking receive whose send was elsewhere, and the look-ups ruled on each before the walk. A sample lists few.
A path that met one of the others would take it for a message in flight, and charge its link back to the window's start. That happens whenever clocks put a
send in the next slice, or a send is not recorded. So the relay now looks up any message that a path has followed 2 ms past a slice's start, and walks the
slice again if the path went wrong. A healthy job asks nothing more.

My first test of that failed in the opposite way. A sender with a gap anywhere in the window was "doubted", and all its unruled messages were
unmatched; in a job's first window that is everybody. Only a gap in the slice or the one before counts now.

A link picked for a long wait is timed by its worst message, and the path also prefers late ones. So the links that the path spends most time on are
timed by all their messages, with the way back.

## What sampling costs

`sampling_bench --jobs 60 --most-workers 200` draws large jobs of all four shapes with five kinds of fault. **12 of 600 verdicts differ from those of full
matching: 98%, against a goal of 99.9%.** None names another culprit. In nine, only sampling names the true one, mostly a window sooner, for delays of 2 to 12 ms.
In three, only full matching does: a 1 ms delay and a 30 ms pause, both in sparse jobs. Stragglers and hot keys never differed. A fault near the judge's
threshold is tipped by any change in the evidence, so I doubt that a sample can reach the goal on such faults.

On 300 small random jobs, forcing the sample changed one kind of fault: dead links fell from 100% to 48%, as "this link was quiet" needs all links.
A sampled survey now also lists every link in use, untimed, if there are at most 2,048. On 36 jobs with dead links that brought sampling from 89.7% right to the 95.8% of full matching. Beyond that the old engine could not tell either.

## Damage

A block is checked only when it is decoded. Marking its worker as dropped from then on would make answers depend on earlier questions. Asking again
without that worker is quadratic if all are damaged. So a bad block reads as a gap with the number of waits that the index states, which is a function of the bytes alone.
Only the survey, which always starts fresh, reports damage.

## Small things that cost more than expected

- With 1 µs stamps many runs have no length, and a branch on "did it have records" was a tenth of the encoder. It is now a bit in the event's ticket.
- GCC did not vectorize a search of 128 16-bit codes written as a loop, and the dispatch around it made it worse: 27% of a small slice. Vector types fixed it.
- The slices are walked one after another, so at 7,000 workers 14,000 starts a slice made the walk take 0.8 s. Starts are now bounded at 1,024.

## The whole cluster

Three alternating runs on a quiet 32-core machine, with the same sources. They include the work on the data path and the fixed costs. docs/performance.md has today's side.

| | baseline (ee927c3) | 0.3.0 | now |
|---|---|---|---|
| 400 workers: cores | 5.3, 5.6, 7.7 | 1.93 to 2.11 | 0.46 to 0.52 |
| memory; worst report | 5.5 to 6.7 GB; 0.8, 0.9 and 11.7 s | 0.74 GB; 0.44 to 0.51 s | 0.26 GB; 0.20 to 0.22 s |
| onset to answer, worst | 2.1, 2.7 and 11.7 s | 1.7 to 2.2 s | 1.3 to 1.7 s |
| with TLS; with a source for each worker | | 2.3 to 2.5; 2.4 to 2.6 | 0.61 to 0.78; 0.87 to 1.21 |
| 1,000 workers: cores; worst report | | 5.1 to 5.7; 1.2 to 4.4 s | 1.01 to 1.19; 0.38 to 0.52 s |
| 10,000 small workers: cores; median report | | 4.7 to 5.2; 4 to 6 s | 1.7 to 2.1; 0.5 to 1.2 s |
| shuffle: cores; onset to answer | | 1.7 to 2.1; 2.0 to 2.5 s | 0.71 to 0.87; **2.3 to 3.5 s** |
| shipper, 32 workers, without and with TLS, ns an event | | 17.6 to 21.7; 19.5 to 25.1 | 22.8 to 28.1; 26.3 to 31.8 |
| shipper, one worker | | 39 to 44; 47 to 52 | **46 to 61; 55 to 70** |

An earlier set of 18 s runs at 1,000 workers, before the last changes, had worst reports of 0.6, 4.5 and 6.9 s, and 0.3.0 lost reports in all three. That machine's disk may have been the limit.

A lone worker's shipper got dearer, not cheaper. It runs once in 100 ms with cold caches, so the summary costs it about twice what it costs warm, and the figure also includes the
vital signs. Its profile is flat: two fifths encoding, a quarter the kernel. Encoding straight from the ring would spare one copy, perhaps 4 ns.

**Two hard cases have no right answer, and 0.3.0 had one.** I found this last, and did not fix it. With 3 s of backlog on every link, some host's network is blamed, or nothing is. With 80 ms between two halves,
the standing slow way is named, and the straggler is only a note. At 100 workers 0.3.0 named the straggler in 2.1 and 4.9 s. Matching in full gave 6 and 11 wrong windows of 12, against 2 and 11 sampled, so the cause
is the judge and not the sample. Neither shape is in the random jobs' grammar at this width, and nothing ran them after the judge was replaced.

256 jobs that each get a straggler in the same second were reported 15 to 21 s late, on 6.7 cores. Each incident is pinned, and I suspect that, but did not show it. 0.3.0 was not run on that load.

## The port

The engine was merged three ways onto a tree that had since gained a new judge, elastic jobs, tasks, results and named waits. All times below are from a machine at a load average of 40 to 200, so only neighbours compare.

- **Elastic jobs.** Summaries and blocks hold workers' numbers. A timeline translates its summary when it opens, and a group's peers when it decodes them.
- **Tasks, results and named waits** moved into the source's summary. The peer only trims the tasks to a worker's share.
- **Memory.** The bounds that the first build lacked are back: charges are added up one worker at a time, and a question's decoded groups are freed when it throws. Groups come from an arena, so an allowance counts them under sanitizers too.
- **A walk now waits for memory like any question.** It used to be let in at once with a quarter of the peak, as the survey had already decoded everything. Now the walk is the step that decodes.
- **A large slice is freed with its report**, unless its job has lately looked far back. It used to stay 1.5 s longer, which is 200 MB of the cluster at 400 workers by reckoning. I did not measure that alone.

### Accuracy

| check | before | after |
|---|---|---|
| 500 mixed random jobs from seed 7310000, declared and again elastic | 98.0% and 97.8% right | every table identical |
| The declared ones with every slice sampled, by a one-line change to `slice.cpp` | 98.0%; 31 wrong machines; 47 false windows | 98.1%; 31; 47 |
| The recorded traces, with model-labelled answers | 2,085 of 2,098 right, 4 wrong | the same |

Random jobs are too small to be sampled unless forced, so the first row shows only that the port changed nothing else. `sampling_bench` has the large jobs. Each cell is full matching, and then sampled:

| seeds | jobs | faults found | right windows | wrong windows |
|---|---|---|---|---|
| from 1000, up to 128 busy or 1,024 sparse workers | 50 | 38, 39 | 202, 202 | 0, 0 |
| from 2000, up to 400 or 3,200 | 24 | 17, 18 | 105, 98 | 0, 0 |
| ten of training from 4000, up to 1,024 ranks, with the bound on hops below | 10 | 5, 5 | 79, 79 | 0, 0 |
| the first four of those, with up to 6,400 ranks | 4 | 3, 3 | 48, 48 | 0, 0 |
| from 3000, up to 160 or 1,280, with that bound | 30 | 25, 25 | 114, 115 | 0, 0 |

In the second row three training jobs differed by 10 to 15 windows in when the fault was first named, one sooner and two later. I suspected the 128 starts. A little later, with a newer judge and load, the two were the same in full and with 1,024 starts, and the
one that I looked into was the same with 128 too. Its straggler held 88% of the path for seven windows before either way named it. So I take the difference for the judge's threshold in long steps, but did not prove that.

The two hard cases above still have no right answer in three windows, and the eager engine has none either under this judge.

### Following the bottleneck

| change | where it shows | before | after |
|---|---|---|---|
| Totals in one pass with reused memory, and timelines opened only when wanted | 4,000 workers: survey and walk, ns an event | 10.6 and 2.4 | 8.2 and 0.6 |
| The same | 400 workers | 2.0 and 0.3 | 1.9 and 0.4 |
| Members of collectives listed by group in the survey, not by group and seq in each walk | training, 2,048 ranks: the walk | 5.1 | 3.1 |
| An audit of a large running job covers about 131,072 messages, not 32 receivers | 400 workers with 1 s of backlog: the audit | 17 to 20 | 5.3 |
| At most 8,192 counted hops in a sampled slice | training, 16,384 ranks: the walk | 8.5 to 9.2, or 3 s a window | 0.5 |

The last two were not in any healthy benchmark. An audit decodes a block for every message to its receivers, so it cost more than the whole eager engine, and just when a job was in trouble.
The allowance of hops grew with the job, so at 16,384 ranks nothing was thinned: 128 paths each went through every collective of their group, in ten slices one after another. A run on real machines found that, by falling 22 s behind.

What is left at 4,000 workers is about 6 µs for each segment, spread evenly over reading its summary, its list of groups and its peers. In a live cluster the analysis threads are now a quarter to a third of the peers' CPU.

**A wrong turn.** To lower the bound on memory I limited the decoded groups to 16 bytes for each event of the slice. A memory test then ran for ten minutes, presumably because one worker's groups were over the limit and were decoded again at every hop.
The fixed limit of 96 MiB had the same cliff, only further out. The limit now grows by an eighth each time that it is reached.

## Beside release 0.4.0, on a quiet machine

Three alternate runs of 15 s each, with the same load generator. These are the cores of three peers and etcd; the manual has the stream's.

| load | 0.4.0 | at `9799f63e` | goal |
|---|---|---|---|
| lock-step shuffle | 1.83 to 2.08 | 0.64 to 0.78 | 0.9 |
| 4,000 workers at 10,000 events/s | 3.29 to 3.63 | 1.00 to 1.23 | 1.2 |
