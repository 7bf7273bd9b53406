# 116 and 39: a slice of collective entries killed every peer at every restart

**Found by** the tester of the commands and the API, as the first input that showed the documented limit 39. One acknowledged slice of 400 workers
with 15,000 `wait_group` events each killed 1 GB peers 14 and 19 times in about a minute, and its window was never published.

## Causes, and what each takes now

An event is reckoned at 26 bytes. `tests/cost` had measured only the survey, so it now asks each slice about every topic, in 18 more shapes.

| what took more | fix |
|---|---|
| A list of entries, 24 bytes each and doubling, and in the walk a map with 64 bytes for each collective | Entries are read from the packed waits. The index is a table of five bytes an entry, made only if a path needs it (`last_entries.cpp`). |
| The audit's books, 130 bytes for each channel, which were cut to size only at the end | The largest receiver is given up as they grow. |
| The audit's turns, which kept their capacity | They are shrunk. |
| A piece of path for each of a worker's waits in a row | Such waits make one piece. |
| Operators that differ between workers: 347 MiB against a bound of 205. Names joined with outside systems: 235 against 17. | The bound counts them. |
| A window's charges, 25 MiB against 18 for 1,000 workers in groups of their own | The bound counts them. |

The script's peers now peak at 113 MB. My first bound for joined names took each to be as long as a name may be, which would have halved the rate
that a job with a hundred short operators is allowed. The holder now reads the longest name from the table.

## The next wrong estimate

[The first design](../memory-budget.md) turned down counting allocations, since estimates are needed anyway and it throws from anywhere. But without it
a wrong estimate has no way out. `Allowance` counts what a thread takes from `operator new` and arenas, and throws from the allocation that would pass
the reservation. The holder or publisher then tries again with twice as much. Only work that outgrows the whole part of the budget makes its window
`too_large`, which is committed with the report as before. So an estimate that is too low, or capacity that is counted and never touched, costs time and not a report.

Throwing from anywhere needed three repairs. `Room` noted its new size before it had the memory. `unpack` turns every exception into `Error`, so the
allowance remembers that it threw. And the JSON library's destructor allocates, so writing the report is not counted.

A cgroup's limit is still read only at the start. A peer that is killed after it was lowered starts again with the new one.

## Tests

`tests/cost`: the shapes, `WorkThatOutgrowsItsBoundIsStopped`, and `LeavesASliceAbleToAnswer`, which stops every topic at many points. The fault scenario
`slices_are_full_of_each_kind_of_event` runs seven shapes on 1 GB peers, and compares peers and a replay.

## Cost

Jobs with megabytes of operators' names are refused somewhat sooner, and windows of up to a few thousand workers reserve 10 KiB more for each. Every
allocation of the analysis asks for its block's size. The engine's speed was not measured again.

**Afterwards.** CI found the estimate for long names of outside systems too low: 86 MiB against 84, where the same case alone takes 71. A new test before it had freed a large block, which raises glibc's threshold for
`mmap`, so growing strings stayed in the heap. A peer that has run for a while is in that state too, so the estimate was raised, from four to five bytes for a byte of a name, and the test's order was left.
