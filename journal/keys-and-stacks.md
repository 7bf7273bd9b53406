# Keys and stacks

On a real Flink incident a finding said "find the hot key", and named a method that held three regular expressions, or one that called two services.
The engineer then needed a profiler, or a query on the topic. This entry is about how a finding gets to the key, the line and the address.

## What may leave the process of a key

| option | verdict |
|---|---|
| A hash of the key | Keys are account numbers and country codes, so anyone can try them all. |
| A hash with a salt that stays in the process | It cannot be reversed. But it still says that this key is that one an hour later, and the promise would rest on a random generator and a hash function. |
| **Counts by rank, and nothing else** | Chosen. The test is simple: two streams with the same pattern and different keys give the same bytes. |

The hash seemed necessary for adding up a key over slices and windows. It is not. All of a key's records go to one worker, and a key that matters is that worker's
heaviest in each half second, so adding by rank gives its share. The price is that `key #1` may be another key each second. The advice is the same then.

The sketch is Space-Saving with 32 counters, and it reports only what a key certainly had. It is written here, since the client library may not gain a dependency, and it is 20 lines.
Sending keys through the ring would have doubled the events of a job that tells each record.

A first design had one sketch for each worker. `synth`'s workers run several operators with different keys, so a skew in one would have shown another's keys. The call takes the operator.

`share` is of the stage's records, since that is what one knows of the input, and `worker_share` decides the advice. For a partition that moves, the first version took the keys of the
finding's witness, which may have run the partition in another window. It now takes those of every worker that ran the partition in this one.

### Where Flink's keys come from

Reading `getCurrentKey()` at each buffer's end costs nothing for each record, but a job that flushes every 100 ms would give 20 samples a second, or ±11 points.
So the operator counts down for each record, and is sampled about 1,000 times a second after a random gap.

Spark shows a plugin no record. A wrapper around the shuffle manager would see only partition numbers in SQL. A sorter's array holds only a key's first eight bytes, which would call all
of `customer-…` one hot key, and off the heap it cannot be read safely from another thread. Neither was built. A task may call `Keys.count`.

## Which stack to show

`bench/flink/clues.py` runs a job on Flink 2.2.0 whose chain always spends most of its time calling one service. Each fault lasted 15 s, with Flink and three peers on two cores of a busy machine.

| fault | windows with a finding | right, by the comparison | right method, by the commonest frame |
|---|---|---|---|
| 35% of the records have one key | 12 | 12, with shares of 32.1% to 37.2% | |
| 60% | 13 | 13, with 55.7% to 61.1% | |
| the first of three expressions is slow | 13 | 13 | 10 |
| the second | 13 | 13 | 11 |
| the third | 14 | 14 | 9 |
| the quick service becomes as slow as the other | 14 | 14 | it cannot tell them apart |
| the slow service becomes three times slower | 14 | 14 | likewise |

The commonest frame named the wrong operator in a quarter of the windows, so `why` and the page now show `line` where there is one.

Ten samples a second are few, and a regular expression scatters them over dozens of stacks, so whole stacks cannot be compared. Scoring single frames fails in a chain, whose
`collect` frames are in every stack at several depths. The choice therefore descends a call tree. The usual tree must fit in each report's state, so it keeps two bytes of hash a frame and 20 paths.
One tree for each stage serves as both the like and the past: it learns from whoever is under no suspicion.

## How stacks are read

| option | verdict |
|---|---|
| **JVMTI, and `sys._current_frames`** | Chosen. They are the runtimes' own, see a blocked thread as well as a running one, and read one thread. Both have a bias, which the manual states. |
| async-profiler, py-spy | Not tried. Neither is in Debian 12. The first would put signal handlers in the job's process, and the second needs `ptrace`. |
| JFR | Not tried. Its streams need Java 14, and Flink runs on 11. |

The remote address could have come from hooks in `Socket`, in each database driver, and again in Python. `/proc/self/task/N/syscall` gives the blocked call's descriptor in any language, with nothing
done for each call. The JDK blocks in `read` without a timeout and in `poll` with one, and the test job has one of each.

The library, and not the adapter, gives a sample its operator, from the events around it. PyTorch's sampler does not know whether a rank waits, and a wait's stack must not count as work on the path.

## Where the profile lives

It could be computed from segments on demand, with every sample. But segments last minutes in a large job, and reports a day. So each report has its own, of at most 48 stacks.
Keeping the heaviest 48 would hide code that is spread over many stacks, so they are drawn at even steps through the path's time.

## What it costs

| where | without stacks | with them |
|---|---|---|
| peers at 60M events/s, on a quiet machine, one run each of `bench/load/run.py [-- --stacks]` | 0.47 cores | 0.51 |
| peers at 9.6M events/s, on two cores of a busy one, alternately | 0.21, 0.18, 0.17 | 0.19, 0.19, 0.20 |
| bytes for each event and copy, in those runs | 1.86 | 1.89 |

Both sides had keys, which are about 100 bytes a second for a worker. A virtual worker runs about a third of the time, and only then is its stack kept.

In one run of a Flink job that is limited by its CPUs, the thread that reads stacks took 0.39% of the TaskManagers' CPU time, the other samplers 0.20%, and the shipper 0.63%.
That leaves out what the task's own thread does for events and keys. The job's throughput was not compared: two JVMs on this machine differ by more than the 2% that is allowed.
That job's report grew by 7.6 KB of profile, to 20 KB.

The estimates of memory in `cost.cpp` have no term for samples. A slice whose samples outgrow its estimate is left to the allowance, and no test has such a shape.

## What went wrong

In a Flink SQL join with 60% on one key, the share was given as 50%. The join's other input counts as records too, and a backlog may have been building before the subtask. That run also
showed generated code as the job's own line, above the user's function, so a class with no source file is now passed over.

## A key's share was too low while its worker's queue grows

`test_a_hot_key_has_its_share_and_its_text_stays_in_the_job` failed on a slow host, where a key with 60% of the input read 43 to 50%. The source sent 400 records a second, but the hot worker could take only 130 of its 280,
and its buffers had not yet held the source back. `share` was of the records that the stage processed, so it missed those that queue.

| the records that arrive are taken from | result on the failed run |
|---|---|
| the messages that a worker is sent, against those that it takes | Useless. Flink's buffers grow as they queue, and the hot worker had two events a second. |
| the stage's usual load, times what the sources read against their usual | 53 to 58% at first, and 48% after 90 s. The usual load was 319 of 400 after a warm-up, and it was learnt again under the fault. |
| the stage's own part of what the sources read, learnt while none of its workers is flat out | Chosen. |

The correction has both signs. Under back-pressure a slow source reads in bursts, twenty seconds apart, and the uncorrected share drifted from 54% to 75% between them.
A stage that has never kept up has no such past, and its shares are still of what it processed. So a change in a filter before the stage, during a hot key, is put down to the hot worker.
