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
