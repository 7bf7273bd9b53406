# 860: a full buffer outgrew its budget

**Found by** a developer who played the fault scenarios. In `cost_to_the_job`, with a buffer of 1 MiB, the job grew by 10.1 MB where 9.4 are allowed. The shipper's heap jumped as the first events were dropped.

**Causes.** Jobs with no cluster ran for 130 s, with buffers of 1 and 8 MiB, and showed two things that the budget left out.

| what | it grows with | measured | fix |
|---|---|---|---|
| To shrink a segment to a note, the library decoded all its events, for the sake of the gaps and the end. | The events of one slice, at over 40 bytes each. Not with the buffer or the outage. | About 0.4 MB at 80,000 events a second, and 3 MB at 570,000 | It reads the segment's front, its groups of gaps and its last block. |
| Each waiting slice has an entry in its source's account, and one among the lots that can shrink. | The outage, up to a share of the buffer | A quarter over 1 MiB, for one worker with no events | Each lot is charged 256 bytes more. |

**Tests.** `Backlog.TakesNoMemoryForTheEventsThatItDrops` and `Backlog.OfOneQuietWorkerStaysWithinItsBudget` both fail without the fixes. `cost_to_the_job` is unchanged, and with the first fix alone the job grew by 9.1 MB, and it passed.
Its one run with both fixes failed, on cores that it shared with builds and three other clusters. The job made 975,000 events, not 1.5 million, and so never filled its buffer. It slept three times, and grew by 9.3 MB without a drop. Neither was traced, so the margin may be gone on starved cores.

**Cost.** A buffer holds up to two fifths fewer slices of one idle worker. The default still holds over two hours of them.

**A wrong guess** was that small notes, placed in the holes that segments leave, make the heap grow with each drop. It grew by at most 0.6 MB in the two minutes after the first drop.

**Left.** By reading, a source keeps 48 bytes for each window that lacks events until the cluster acknowledges something, which is 4 MB for a day's outage. A worker's last segment is still decoded whole, once, for the time of its end.
