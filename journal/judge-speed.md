# The cost of judging

**Problem.** Each report waits for the one before it, so judging a window must take well under a second for the largest
job. A fleet of 2,000 small jobs needs it to take under a millisecond.

| what the profile showed | change |
|---|---|
| A report was built as a JSON tree, and then printed. | `JsonWriter` writes the text. |
| The report before was parsed whole, for the judge's state. | simdjson reads it. |
| Trees of instances and links, with an allocation for each. | Sorted vectors. |
| Comparing workers side by side, and explaining losses, went over all workers for each one. | One pass. |
| Scaling always divided in 128 bits. | 64 bits, where they suffice. |
| For each silent worker, all were counted to see whether most were missing. | Once a window. |

CPU time to judge one window and write its report, on a busy machine:

| workers | before, ms | after, ms | the judge's state |
|---|---|---|---|
| 8 | 0.75 | 0.26 | 7.5 kB |
| 400 | 40 | 11 | 36 kB |
| 4,000 | 340 to 480 | 96 to 160 | 152 kB |
| 16,384 | 6,300 | 590 to 790, or 220 to 340 with every worker missing | 559 kB |

The first five changes left all 3,669 reports of 74 traces, and those of 500 random jobs, byte for byte the same.

The state's format was left alone, as reading it is only a quarter of a small job's cost. The profile of a large job is
now flat, with page faults and the allocator on top. `engine_bench` prints each report's time, and `--silent-windows`
adds windows in which every worker is missing.
