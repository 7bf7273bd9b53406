# The largest job: from a window's close to its report

## The problem

`bench/load/run.py --workers 16384 --rate 4000 --peers 12 --duration 26 --segment-bytes 2GB --upset kill` took 0.9 to 2.0 s from a window's close to its report, and 3.3 to 4.1 s from a fault to its answer. The goals were 0.5 s and 2.5 s. [The bugs' file](bugs/1882-1332-1562-the-largest-job.md) says why it was sometimes far worse.

At 65M events a second this job is *not* split, but for its first three windows. Each slice of 16,384 segments goes to one peer, which surveys it as it arrives. The peers used under four of 32 cores, and every step of a report ran on one of them, one after another. So the machine was waiting, and the cure was in the coordination.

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

A recording of five windows of this job gives the same bytes before and after, and `SideBySide.RandomJobsGetTheSameReportsAsOnOneCore` compares one core with several on damaged and elastic jobs.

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
