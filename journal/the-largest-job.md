# The largest job: from a window's close to its report

## The problem

`bench/load/run.py --workers 16384 --rate 4000 --peers 12 --duration 26 --segment-bytes 2GB --upset kill` took 0.9 to 2.0 s from a window's close to its report, and 3.3 to 4.1 s from a fault to its answer. The goals were 0.5 s and 2.5 s. [The bugs' file](bugs/1882-1332-1562-the-largest-job.md) says why it was sometimes far worse.

At 65M events a second this job is *not* split, but for its first three windows. Each slice of 16,384 segments goes to one peer, which surveys it as it arrives. The peers used under four of 32 cores, and every step of a report ran on one of them, one after another. So the machine was waiting, and the cure was in the coordination.

## Results

These runs were in turn on one quiet machine of 32 cores, with `--dir /dev/shm`, as twelve peers overload its one disk. Both sides have the new load, so only the peers differ. The faults' seeds differ from run to run. All reports were complete, and none was wrong. The last report of each run waits out the grace, and is left out.

| job | peers | close to report: median | worst | onset to the lasting answer | peers' cores | largest peer, MB |
|---|---|---|---|---|---|---|
| stream, three runs | ab6f0911 | 0.87, 0.91, 0.85 s | 1.28, 1.20, 1.23 s | 3.6, 3.2, 3.2 s | 4.1 to 4.3 | 536 to 653 |
| | aab7824d | **0.54, 0.54, 0.50 s** | 0.77, 0.94, 0.93 s | **1.9, 2.7, 2.1 s** | 3.5 to 3.8 | 443 to 488 |
| stream with a hot key, one run | ab6f0911 | 0.88 s | 1.18 s | 3.0 s | 3.7 | 509 |
| | aab7824d | 0.52 s | 0.98 s | 2.4 s | 3.4 | 429 |
| training, one run | ab6f0911 | 0.60 s | 1.51 s | 8.7 s | 2.4 | 453 |
| | aab7824d | 0.36 s | 1.10 s | 8.0 s | 2.0 | 402 |

So the median misses its goal by up to 0.04 s, and one answer of three misses by 0.2 s. The answer also came one window sooner in each stream, which is the judge's gain and not this work's. With its own load, ab6f0911 took 1.45, 0.93 and 3.17 s, and lost its pace in the first and the last.

Both runs with a hot key failed the benchmark's count of events, and in the second the load was 1.1 s late. The benchmark stops following at the end of the job's *input*, and the hot worker goes on past that. A run of 4,096 workers failed in the same way after 27 reports, and its 28 reports held exactly the events recorded.

One earlier set of six runs, with training and hot keys, is left out. That machine's cores waited 100 to 600 s for their host in each run. Old and new peers both shed there once, and both failed with the hot key, whose load fell 14 to 19 s behind.

## Where the time goes

These are milliseconds in the three runs of the stream, from the peers' step logs. Each is the middle one of the three runs' figures. They leave out each run's first two windows.

| step | ab6f0911: median | aab7824d: median | 90% | worst | the limit |
|---|---|---|---|---|---|
| The last segments are cut, sent and synced, and a poll sees that | 132 | 125 | 292 | 346 | 60 |
| Fencing and merging the lists | 15 | 17 | 28 | 120 | 5 |
| The roll call, and the seal's commit | 82 | 52 | 67 | 83 | 10 |
| Asking, in 13 rounds | 169 | 94 | 119 | 297 | 25 |
| Adding up | 269 | 82 | 94 | 112 | 15 |
| Judging and writing | 110 | 99 | 123 | 136 | 25 |
| The report's commit | 20 | 23 | 31 | 39 | 5 |
| A reader has it | 858 | **532** | 675 | 706 | **145** |

The limit is an estimate. The load's 14 shippers need 35 ms to cut a slice, and its tick is 20 ms. Adding up moves 140 MB, at about 10 GB/s. Asking is 13 rounds of 1 ms, and the walk's own work. Judging is what the judge and the report take for the focus alone. So the reports are at 3.7 times the limit, where they were at 6.

The peers compute for a ninth of the machine's time, and the load for two fifths. The rest is idle. **The last were last** for two reasons. In about every fifth window the load delivers 150 ms later, and the first three windows are split, so their walks pull.

## What now stands in the way

| what | measured | what would mend it |
|---|---|---|
| The judge's passes over all rows | Of 76 ms on one core: the whole job's case 17, the focus 14, the verdict 24, and the previous report 9. | Sums and outliers made by range while the rows are still in the cache, and the case begun during the walk. |
| The walk of training | In windows whose paths hop, asking takes 310 to 650 ms against 50. The ten slices walk in turn, on one core each. | Fewer hops, which would change reports. |
| The roll call | 35 ms of maps by worker. | Leaving steady sources out, as the unlanded work does. |
| The disk | 600 MB a second for 65M events, since a segment of 400 events takes 1.8 kB. | A smaller segment, which is a stored format. |

Nothing here ran on separate machines, with TLS, or with a source for each worker.

## What was tried

| change | why | what it gained by itself |
|---|---|---|
| Adding up goes a worker at a time, in ranges on up to eight cores, and the ten surveys are unpacked side by side. | Ten passes over 50 MB, of which half the time was page faults. | With the next row, adding up fell from 211 to 77 and 111 ms at 1,000 events a second, and from 223 to 272 ms to 82 to 88 ms at 4,000. |
| Names travel as one text. | Half a million strings a window. | Copying them was a tenth of adding up in a profile. It was not timed alone. |
| Each range reads the stacks and keys of its own workers. | One thread took 20 ms for all, which was longer than any range. | From the profile only. |
| A slice is surveyed in ranges on up to eight cores. It reuses the parts of a split slice, so no new rule joins them. | The last slice's survey took over 100 ms, which the seal no longer hides. | With the next row, asking fell from 146 to 167 ms to 123 to 131 ms. |
| The survey notes whom each worker sent to, and an audit opens only those that sent to its receivers. | Most windows of a large stream have an audit, which opened and kept all 16,384 timelines of each slice again. | Audits took three fifths as much CPU as surveys in one profile, and too little to show in the next. |
| A question carries its slice's keys as columns. | Packing and parsing 16,384 small arrays, some forty times a window, took 30 ms of the event loops' time. | From the profile only. |
| The roll call looks each segment up once, and counts workers without sets. | About 25 searches of trees for each worker. | `seal_bench` fell from 88 to 57 ms on a busy machine, and the live step from 84 to 54 ms. |
| Members and habits are brought up to date in ranges, the rows lie in huge pages, and two passes skip totals that they do not need. | Each of about fifteen passes reads 50 MB. | **Next to nothing:** judging took 101 ms, and then 97. |
| The load has 14 threads in place of 9. | Its lag was a third of the delay. | Waiting for the last segment fell from 300 to 400 ms to about 120. This is the benchmark's gain, and not the product's. |

A recording of five windows of this job gives the same bytes before and after, and `SideBySide.RandomJobsGetTheSameReportsAsOnOneCore` compares one core with several on damaged and elastic jobs. It passed once under ThreadSanitizer, which the gate does not run it with.

| option that was not chosen | why |
|---|---|
| Split this job, by counting its segments in its cost. | Its first windows are split, and ask for 340 to 440 ms against 120. Nothing is surveyed ahead, and the walk must pull. |
| Ranges add up, as in the study. | It needs the roll, habits and outliers to move to the ranges. Threads gave most of the gain with no new message. |
| A thread for each step, or a pool for each caller. | A step would wait for threads that a busy machine has not started, and each keeps scratch memory. One pool serves the process, and a step that finds it taken runs alone. |
| One atomic allowance for all threads. | A survey allocates 250,000 times. Each thread borrows 64 KiB at a time instead. |
| A list of addressees for each worker. | Tried. Freeing 16,384 of them put 13 ms into each window's walk, so each range has one list. |
| A bitmap of addressees. | With 32 receivers most senders would pass it. |
| Huge pages for the surveys' lists, as in the unlanded work. | A fault took 0.6 µs where the host had the page, and eight cores share that. |
| The unlanded work's steady sources and gathered splits. | They are for a source for each worker, which one machine cannot play. They were not ported. |

**Wrong guesses.** I took the slow runs for a regression of the peers, and then the partial reports for the fence's copies or the pins. The disk's own counters settled it in one run.
