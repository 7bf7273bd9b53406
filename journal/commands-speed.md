# The speed of the commands

The first part of this entry is about today's commands. [The second](#the-first-trial) is an earlier trial on 0.3.0, from which much was taken.

| seconds, single runs on two cores of a saturated virtual machine | 5d27c27 | now | goal |
|---|---|---|---|
| `reports`, an hour of 1,000 workers | 15 (an earlier run) | 0.9 | 2 |
| rebuilding a day's index | 54 (an earlier run) | 8, scaled from 2.1 for 22,400 reports | 10 |
| Perfetto, two of 1,000 small workers for 32 s | 4.0 | 0.4 | 1 |
| the same from a file | 1.8 | 0.5 | |
| Perfetto, refused | 2.8 | 0.25 | |
| `analyze` of that job, one thread | 7.5 | 4.6 | |
| four threads, on eight busy cores | 8.5 (an earlier run) | **3.3**, 2.8, 2.9 | 3 |

## Outlines

A report of 1,000 workers is 210 KB, and 59 KB compressed. A list of reports and the index need only the 10 KB before the rows of workers, and the number of those rows. Decompressing a day is 18 GB, or about 15 s, so no quicker parser could meet the goal.

| option | verdict |
|---|---|
| Parse with simdjson, and skip the rows (the trial) | 1 ms a report, which is 3.6 s an hour. The index already did so. |
| Rebuild on several threads | No. It takes the CPU from the analysis just after a restart. |
| Store a summary beside each report | No. It puts a format for views into the ledger. |
| End a Zstandard block where the rows begin, and add a skippable frame with that place and the number of rows | Built. The bytes are still an ordinary frame, so nothing else changes. It costs a scan of each large report as it is published, which was not timed. |

A report of an earlier release has no such frame, and is decompressed whole. So is one with silent workers, for the index, since only its rows tell whether any worker still runs. `reports --json` takes 2.5 s for the hour's 750 MB.

With outlines, 22,400 reports took 2.6 and 3.2 s. A twelfth of that was `ZSTD_createDCtx`, which runs `cpuid`, and that leaves the virtual machine. Keeping one context gave 2.1 s, in a run that also polled less often.

## What was taken from the trial

Taken were `show=` with the client's count, the gathering of small records, Perfetto's own writer of text, and reports written beside the next batch. The mapped bundle was not: it needs a signal handler, and a warm copy was as good.
A plain file is instead read 16 KiB ahead, which took the Perfetto export from a file from 1.1 to 0.5 s. The quicker JSON Lines were not ported, and that export still takes 6 s for 36M events.
The profile of `analyze` is flat, with no function above 5%. Four threads give under twice the speed of one, as reading, freeing and judging are serial.

# The first trial

**Problem.** On a minute of 1,000 small workers, a Perfetto export of two of them took longer than the whole bundle, and nearly as long to be refused.
And once the engine decoded only where a path goes, reading a bundle was no longer a small part of `analyze`.

`bench/views/commands.py` times every command and route that reads. All figures here are from two cores of a saturated virtual machine, where one run can take
twice as long as the next. So small gains are stated as parts of the engine's own time in the same profile, which varies far less.

| seconds, single runs | sparse, 0.3.0 | now | busy, 0.3.0 | now |
|---|---|---|---|---|
| Perfetto, two workers | 5.9 | 0.5, 1.0 | 1.7 | 0.08 |
| Perfetto, refused | 4.8 | 0.17, 0.19 | 0.6 | 0.06 |
| Perfetto, two workers of a file | 1.2 | 0.4, 0.5 | 0.7 | 0.10 |
| a bundle | 9.9 | 1.5 | 0.9 | 0.4 |
| JSON Lines from a file | 11.8 | 4.8 | 4.6 | 2.3 |
| `analyze`, one thread | 17.9 | 6.1 | 1.5 | 0.35 |
| `reports` | 0.31 | 0.09 | 0.03 | 0.02 |

Sparse is 67M events in 600,000 segments. Busy is 400 workers at 40,000 events/s for 3 s, as two cores could not carry more. The 0.3.0 runs of the sparse bundle, JSON Lines and `analyze` fell in a bad
minute: that `analyze` later took 9 to 14 s. `status`, `why`, `incidents` and the other routes took under 50 ms before and after, and were left alone. A minute of reports in gzip takes 0.17 s.

## Perfetto

The client fetched every worker, and the ten seconds before the range, and only then counted. Drawing made a system call for each piece of each event, to learn the progress.

| option | verdict |
|---|---|
| The peer draws the file | No. It takes CPU from the analysis, and a broken download could not go on. |
| The peer counts first, from manifests or holders' lists | Not built. Manifests have no count by worker, and lists cost a round for each window. |
| The client counts as segments arrive | Built. It stops after 5M events, which is 12 to 30 MB, whatever the range, and it works for pins and older peers too. |
| A new kind of file for some workers | No. A bundle with fewer segments keeps the checksums and the way to go on. If it is analysed, its reports list the others as missing. |
| `show=` on the bundle's route | Built. The peer drops the other keys from the manifest before it reads or fetches anything. |

A manifest has one digest for a whole slice, so a part of one is checked only by its keys and each segment's own checksum. A source that sent two segments under one key could thus have the unsealed one drawn.
Bundles that are to be replayed are checked as before.

What is left of the half second is mostly 600 slices fetched one after another, each with a few hops between threads. Reading ahead was not built.

## Small pieces

| change | gain by itself |
|---|---|
| A peer hands records to the response 256 KiB at a time, where it woke a thread twice for each; it reads a window's report once, not ten times | peers' CPU for the sparse bundle from 3.3 to 4.8 s down to 1.2 s, with the changes to the stores of the same time |
| The client writes what it fetches 256 KiB at a time, not 4 | its CPU from 1.7 to 0.8 s |
| Lines are put together with `to_chars`, not fmt | JSON Lines from 100 to 49 ns an event; Perfetto a sixth less |
| `reports` and Perfetto skip a report's rows and state | `reports` from 5 to 1 ms for each of 1,000 workers |

An export of JSON Lines is still far from the 10 ns that copying its bytes would cost. Three quarters of it is forming lines, each with a time of 19 digits.

## Reading a bundle

At 2.4 bytes an event, one pass over memory costs about 0.2 ns an event here, and the engine 2.3 to 3.5. These are times outside the engine, as parts of the engine's, on 298M events of 400 workers:

| | kernel | checksums | sum |
|---|---|---|---|
| copied into an arena of huge pages | 0.13 to 0.24; 0.5 to 0.8 where the machine had not touched the pages before | 0.05 to 0.06 | 0.18 and up |
| mapped, as it was written | 0.10 to 0.11 | 0.10 to 0.11 | 0.20 to 0.22 |
| mapped, after the kernel has read it from disk into large pages | 0.06 to 0.07 | 0.07 to 0.08 | 0.13 to 0.15 |
| mapped and populated at once | 0.15 to 0.18 | 0.07 to 0.08 | 0.22 to 0.25 |

We expected the copy to be the cost, but a warm copy is as good as a mapping: it only moves the wait for memory out of the checksum. The cost is fresh memory, of which a copy needs a whole window.
From a cold disk the copy took 2.0 and 2.2 s, and the mapping 1.1 and 1.4 s. Advice of sequential access or huge pages changed nothing. The copy is in the parent of "Map a bundle's file instead of copying it".

A mapping has two dangers. If the file is cut short the process gets a signal, so a handler says why and exits with 2. If it is written to, verified bytes change, so no report is given
unless the file's size and time are as they were. Pipes and gzip are read into the buffers that peers use, and the arena is gone.

A segment was checked twice, by the bundle's chain and by its own checksum. The second ran in the cache, and we estimate it at 2%. It is gone, as the writer verified the segment before it chained it.
We also suspected slices that the analyzer drops and opens again. Making and forgetting slices is 1.4% of this job's time, and look-ups in earlier ones under 0.1%, so the cache stays as it was.

Nine runs gave 235 to 380M events a second, with a median of 290M against a goal of 300M. Five sixths of the time is the engine.

## Many small workers

| of 6.9 s for 66M events | |
|---|---|
| surveys, at 5 us a segment | 3.2 s |
| the verdict and the report, at 30 ms a window | 1.8 s |
| the walk | 0.7 s |
| taking in answers | 0.65 s |
| reading, and making and freeing slices | 0.4 s |

So this job costs by the segment and the worker, and the reader is 2% of it. Two things were still to be had outside the engine.

A report needs the one before, so all other threads stood idle for a quarter of the work. One batch's reports are now written beside the next batch's surveys. On two cores that took 6.0 and 6.2 s to 5.4 and 5.5 s.
Reports remain the bound on many cores, at about 35M events a second.

A tenth of the time was page faults, though jemalloc had been told to keep large blocks. The option does not reach the main thread's heap, which gave back every free 8 MiB at once.
Setting it there too took the faults from 234,000 to 50,000, and the kernel's time from 0.8 to 0.16 s, for 18 MB more. Turning decay off gained the same for 60 MB, and was not used.

## Bundles of 0.3.0

Their segments are converted as they are opened. These are alternating runs on one thread, in seconds of user time:

| | 0.3.0 | now | with new segments |
|---|---|---|---|
| 400 busy workers, 3 s | 2.9, 2.9, 2.8, 3.6, 2.8 | 4.3, 3.8, 3.7, 5.2, 3.3 | 0.6, 0.7, 0.5 |
| 1,000 small workers, a minute | 11.8, 13.8, 8.8 | 14.2, 13.6, 9.8 | 6 to 8 |

That is 1.2 to 1.5 times for the busy job, and 1.0 to 1.2 for the other. From start to exit the busy job was between 0.8 and 1.4 times, since 0.3.0 touches more fresh memory. Nothing was done about it.

## Every command and route

`bench/views/commands.py LOAD` times every command and HTTP route that reads. These are single runs in seconds, with three peers and the command on two cores of a saturated
AMD EPYC virtual machine. Traces has the figures for `analyze` and `replay`.

| | `small`: 8 workers, 0.4M events | `busy --rate 40000`: 400 workers, 49M events | `sparse`: 1,000 workers, a minute, 67M events |
|---|---|---|---|
| `status`, `why` and `incidents`, at most | 0.02 | 0.02 | 0.03 |
| `reports` | 0.02 | 0.02 | 0.09 |
| `export` of a bundle | 0.04 | 0.4 | 1.5 |
| of two workers for Perfetto | 0.1 | 0.08 | 0.5 |
| of all workers for Perfetto | 0.2 | refused in 0.06 | refused in 0.17 |
| of a bundle file as JSON Lines | 0.05 | 2.3 | 4.8 |
| any route but `bundle` and `reports`, at most | 0.01 | 0.01 | 0.01 |
