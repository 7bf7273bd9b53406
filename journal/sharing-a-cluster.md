# Keeping one job from starving another

## The problem

Every queue had a bound, but each bound was for all jobs together. To see what that cost, three peers were pinned to two
cores with `--segment-bytes 200MB`, and a job of 8 workers ran for 45 s. After 5 s a second began, at 30M events/s.

| | small job's slowest report | its events refused |
|---|---|---|
| before | 29 s | 500,542 of 1,955,990 |
| after | 1.4 s, and 0.3 s for all but one | 0 |
| after, with 45M events/s, 1,500 MB and one core for all three peers | 0.5 s | 0 |

Each is one run, on a machine that was busy with other work. The first three reports, which were polled late, are left out.
The changes below went in together, so their effects were not measured apart.

## The disk

An even split of the budget among running jobs was rejected without being built: one large job beside ten small ones would
lose nine tenths of a disk that nobody else wants. A reserve for small jobs has a cliff, where a middling job is refused along
with the runaway. Packet switches have the same problem, and Choudhury and Hahne's answer needs one line and no setting: a
job may hold a fixed multiple of what is still free. At eight, a lone job gives up a ninth. The same function shares the commit queue.

Only events that a coming report needs count, as the rest can be evicted. The first version charged a job for its
segments' bytes, and a test filled the store anyway: small batches are padded, and a job pins whole logs. Now a log is
charged in full to the jobs that need it.

The share is of the budget and not of the physical disk. The store may not touch the disk on the event loop, and a cached
figure would go on refusing a job after space had been freed, with no write to correct it.

The share could still be overshot. With a budget of 16 MB on two cores, the test's small job once had a quarter of its events
unacknowledged. Eight more runs did not repeat it, and the budget was raised to 48 MB, which only hid the fault. At 8 MB, where
the free ninth is less than one 2 MB request of the large job, it failed in 3 runs of 3, and at 16 MB in 2 of 5.

The source's giving up at close was suspected, but by then it had been turned away for some 13 s. There were two causes. A request was
admitted whole if the job had any room at all; and the store counted a new log before writing to it, so the latest batch
was charged to nobody and let a second request in. Now each segment must fit with those before it, and the count follows the
write. After that, 6 runs of 6 passed at each size, and the test is back at 16 MB.

## Reports

`--report-bytes` was a bound, but the oldest file went first, whosever it was. In the store's test a large job cut a small one's history from 880 s to 110 s, and
evicted a finished job altogether. Now the job with the most loses its oldest, as with pins, and both keep everything.

That rule alone would let a day's finished jobs crowd out a running one: a thousand leave it 4 MB of the default. So jobs with no report for ten minutes count as
one, and lose their oldest first. The store judges that by its own reports, as the ledger forgets finished jobs.

## The threads

The analysis lane was first in, first out, and a window takes many rounds of questions, so a small job waited behind
the large one's backlog once for each round. Taking turns alone would still leave it waiting for a long task to end each time.
So there are three spare threads, for jobs that have nothing running.

## Two limits that were missing

Reading the limits against each other found inputs that were within all of them and still could not be served.

- 1,000 workers with random names of 1,024 bytes gave a report of 3.3 MB once compressed, which is more than etcd takes, so the job
  could never have published. Raising etcd's limit would move the harm to every job, as it keeps thousands of transactions in memory.
  Cutting every name to an equal part would leave 8 bytes at 16,384 workers. The budget is on *different* names, since repeats compress away.
- A segment was limited, but a slice, which is decoded all at once, was not. Dropping the excess in the engine would have broken
  the first promise, so holders refuse it before they acknowledge. They count each segment once, or retries would use the limit up.

## Ten times the workers

`synth --virtual --rate 1000` for 25 s with a straggler, in a process for each 1,000 workers, on three peers. The machine's load average
was 60 to 100 on 32 cores, so the delays say little.

| workers | peers' CPU | a peer's peak memory | close to report |
|---|---|---|---|
| 1,000 | 13 s | 0.4 GB | 0.5 to 1.4 s |
| 4,000 | 51 s | 1.4 GB | 1.9 to 7 s |
| 10,000, before the fixes below | 116 s, for 4 reports | 2.7 GB | 46 s for the first |
| 10,000, after | 128 and 139 s, for 8 and 11 reports | 3.5 and 3.8 GB | 15 to 27 s in one run, 10 to 11 s in the other |

The runs at 10,000 were stopped before all 25 reports were in. The store put each segment into a sorted list alone, which is quadratic and took 18% of the
CPU; it now merges a batch. A fetch read each 500-byte segment from the disk alone, for 33%; it now reads runs. The profile is flat after that. A quarter of the
segments were still copied at sealing, probably because the fence goes ahead on two answers when the third's long list is late.
