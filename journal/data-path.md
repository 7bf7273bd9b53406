# From the socket to two disks

At 60M events a second, sockets and disks took 0.45 to 0.48 of the peers' cores. A bare receiver that checks and syncs the same bytes takes 0.10, or 0.18 with TLS.
Most of the remedy came from [a first trial](#the-first-trial) on older code. This entry first says what went into the product, and what each part gains there.

## What each change gains

One binary had [a switch for each change](data-path-switches.patch). The figures are cores of three peers and etcd, from `schedstat` over 5 s of `bench/load/run.py`, with 400 workers,
the lazy engine and new log files, on an otherwise idle virtual machine. The variants ran in turn. Even there one variant differs from itself by half, so only large gains show.

| eight sources | in all | the committing thread | verdict |
|---|---|---|---|
| every change but jemalloc | 0.52, 0.77, 0.47 | 0.030, 0.056, 0.029 | |
| with jemalloc, as it now is | 0.46, 0.47, 0.45 | | It takes 15 MB more. |
| without writing in place | 0.67, 0.53, 0.63 | 0.118, 0.082, 0.111 | That gains 0.07. |
| without pooled huge pages | 0.58, 0.52, 0.59 | 0.045, 0.038, 0.043 | They probably gain 0.05. |
| without keeping small batches 6 ms apart | 0.53, 0.43, 0.50 | | No gain shows. |
| with every holder keeping each slice in memory | 0.55, 0.45, 0.52 | | It takes 252 to 261 MB, against 215 to 232. |
| tried: batches 15 ms and 8 MiB apart | 0.59, 0.45, 0.44 | 0.034, 0.024, 0.023 | 0.006 cores is not worth a later watermark. |
| tried: checksums of each 128 KiB as it is read | 0.41, 0.45, 0.50 | | See below. |

The main thread takes 0.20 of those cores, surveys 0.11, etcd 0.10, the rest of the analysis 0.04 and the disk 0.03. So sockets and disks, with all else that the main thread does, are
2.3 times the floor. Their profile is now flat: the kernel's copy is a fifth of the main thread, and nothing else is a tenth.

| a source for each worker, with TLS | in all |
|---|---|
| every change but jemalloc | 1.12, 1.34 |
| with jemalloc | 1.27, 1.27 |
| without resting in a burst | 1.44, 1.26 |
| without keeping small batches apart | 1.32, 1.15 |
| without timers on ticks | 1.36, 1.18 |

**This misses the goal of 1.0**, and no single change stands out of the noise. In a third round the host took nine cores away, and five of six runs failed, with reports up to 19 s late.
The main thread takes 0.8 to 1.0 cores for 8,800 requests a second. On a busy machine and with small segments, three tenths of it was the `send` of acknowledgements, of which two thirds is
the source's own receive path, which loopback charges to the peer. OpenSSL took a sixth, glibc's allocator an eighth, and admission a tenth. Only fewer requests would gain much.

Resting and spacing stay on the first trial's evidence, as they are meant for requests that trickle in from many machines, which one generator does not give. With clusters run side by side on
a busy machine, spacing saved 7 to 16% of the committing thread's wake-ups, and resting saved none. jemalloc stays mostly for many small jobs, where a profile gave glibc's allocator a quarter of the time.
Admitting a run of segments with one check was not measured alone again.

**Checksums in the cache** were expected to save 0.03 cores. With AVX2 all checksums of arriving segments take 0.017, so the most to be had is about 0.01. The trial only timed the idea, and did not
verify anything. The real thing would have to teach connections about segments, so it was not built.

## What differs from the first trial

- **The pool fills small gaps.** The trial began each run of buffers in a gap of 128 KiB or more. With a source for each worker and a backlog, kept and passing segments alternate, so no such
  gap came back. The search then took 6% of the peers' time, and fresh huge pages 19%. Keeping every fourth buffer of 30 KiB spread 31 MB over 114. The pool is now next fit, and begins again
  from the lowest address every 4 MiB.
- **A batch's entries are in the order of their offsets.** The trial sorted the bytes by address and left the entries by key. The store has since learnt to cut a log after its last entry, which would then have cut off acknowledged segments.
- **A loaded slice stays in memory until its report**, within 128 MiB. Analysis holds the same buffers, so that costs little, and early answers and other peers' fetches ask for it again.
- **A small job joins the next batch.** On a slow disk it waited behind up to 128 MiB of a large job's.
- **A filed watermark is copied**, since it kept its whole request in memory until the seal.
- **Socket threads and the larger queues were left out.** They were for 230 MB arriving at one holder, and a job is now [split](placement.md) long before that.
- Key exchanges have [threads of their own](handshakes.md).

## The first trial

The rest is the record of that trial, on older code. Its benchmark, `bench/delivery/run.py`, is in `unlanded/work.patch.xz`.

**Problem.** Receiving, storing and acknowledging took about 14 ns of the cluster's 27 for each event, against a goal of 10 for everything.
A bare receiver that checks and syncs takes 0.33 ns a byte here, and 0.78 with AES-GCM. That is 11 µs for a busy worker's segment of 35 kB, and
0.09 cores for 400 workers and two copies.

The load benchmark mixes this with analysis, and has few sources. So `bench/delivery/run.py` sends padded segments that need no analysis, through the real
courier, with connections for each source. All figures are from four cores of a 32-core virtual machine at a load average of 70 to 300, shared with the sources. Runs of one
build differ by a third, so I judged single changes by profiles, against the kernel's time in `recv` and `sendmsg` in the same run.

### Result

Cores in all three peers, with everything else that they do. Alternating runs; the later build also has the lazy engine and a cheaper ledger client.

| load | before | now |
|---|---|---|
| 250 workers in 5 sources, segments of 100 bytes: the fixed costs | 0.19 | 0.09 |
| the same with 35 kB | 0.33, 0.29 | 0.17, 0.19 |
| so for each byte and copy | 0.71 ns | 0.54 ns |
| the same with a source for each worker | 0.51, 0.50 | 0.35, 0.32 |
| so for each request | 39 µs | 30 µs |
| 10,000 workers in 100 sources, 800 bytes | 1.60 | 0.61 |

Scaled to 400 workers, the bytes cost 0.15 cores, 1.6 times the floor. A connection for each worker adds 0.24, so that case misses the 0.2 that I aimed at. Half
of a request's cost is the `sendmsg` of its acknowledgement, and over loopback two thirds of that is the source's own receive path, charged to the peer. The rest is some twenty
small objects, each a cache miss by the time that the sync is done. Each source also asks the time twice a second, at a moment of its own, which the benchmark does not show.

### What each change gained

| change | for each segment and copy, before | after |
|---|---|---|
| Receive buffers lie end to end in pooled huge pages | 0.9 to 1.1 page faults while memory grows | 0.2, none of them for buffers |
| The disk takes segments from those buffers | 5.2 µs of copying, and 9.5 in `pwrite` | 1.1 and 5.0, with the next |
| Small batches are 6 ms apart | 28 µs in the committing thread | 13 with the last, and 8 to 9 into reused files |
| XXH3 with AVX2 | 3.8 µs | 2.6. It waits for memory: the kernel's copy leaves the bytes cold |
| A rest of 1 ms in a burst | 0.57 context switches, and 11 µs in the scheduler | 0.36, and 6 |
| jemalloc | the loop's user time was 1.25 times its time in socket calls | 0.95. With mimalloc, 0.97 |
| One hash look-up for a segment's admission, and holders and room checked once for a run of segments | 1.9 µs in `Intake::put`, for small ones | 1.0 |
| The thread that worked last is woken first; published slices go sooner | 209 MB in a peer at 250 real workers | 182 MB |

TLS adds 0.12 cores with 5 sources and 0.23 with 250, in one run each. That is 0.7 ns a byte where the floor's is 0.45, nearly all inside OpenSSL 3.0, which has no VAES.
At 400 workers it would be 0.19 cores or more, a little over the 30% that was the goal.

**Writing in place.** `O_DIRECT` wants whole blocks of memory. Padding each request to 4 KiB would waste 6% of the disk. Writing a whole stretch of the pool would
write buffers that the kernel is still filling, which some file systems checksum. Instead a batch is sorted by address, and each request is put at a file offset that equals its address
modulo 4 KiB. Neighbours then need about 20 bytes of padding, only the block that two share is copied, and the log's format stays as it was. A simulated disk opts out,
or a seed's files would depend on addresses.

**Buffers.** A chunk that is freed when its last buffer is would let one slow job pin everything that arrived beside it. Size classes would lose the adjacency. The pool is first fit by address, in runs.

**Wrong guesses.**

- Huge pages made short runs *dearer*: 1.3 cores against 0.9 in the first four seconds of 1,000 workers. This machine hands free huge pages back to its host, and a fresh
  one costs about 3 ms a megabyte. So unused pages are given back once a minute, and the benchmark leaves out its first half.
- Holding a connection's frames until the end of the loop's turn changed nothing at 64 small jobs: 0.84 and 0.82 cores, against 0.87 and 0.74. Frames that arise together already
  left together behind the first. Neither did resting in bursts of peers' frames.
- jemalloc's decay time, huge pages for its heap and fewer arenas all gave 0.66 to 0.69 cores at 5,000 small workers.
- MessagePack's 8 KiB zone looked like the cause of glibc's consolidations. They went on without it.

Kernel TLS was not tried, as no machine at hand has it. Pins still copy their segments: a log holds other jobs and other windows, and a third of a window is on other peers.
They now write past the page cache with one sync, and cost about 0.02 cores at 100 workers with an incident every 9 s.

### Which bytes stay in memory

Every holder used to keep its last 320 MiB. Half of that was never asked for, and behind a backlog the newest pushed out the very slices that were wanted next. Now only the holder
that will be asked keeps a slice, until it is loaded; and when room runs out the earliest stay. In a steady run nothing is read back but for pins.

| largest peer, padded segments, MiB | before | now |
|---|---|---|
| 1,000 workers, the first 4 s | 521 | 510 |
| the same with a peer down | 808 | 524 |
| 500 workers and a silent one, 8 s | 693 | 492 |

These leave out what analysis adds. A run of 1,000 real workers on a quiet 32-core machine peaked at 900 MB before the last change in the table above.

### A job of a billion events a second

A holder then takes 230 MB from 7,000 workers at once. These would have broken, or did:

| what | mended by |
|---|---|
| The limit of 33M events a slice | 268M. The engine's bound on memory decides below that. |
| 128 MiB in the disk's queue, and 256 MiB of requests | A job's two largest slices do not count as a backlog. A bound by age would have let a flood after a pause take a gigabyte. |
| One thread for all sockets: a quarter of a second for a burst with TLS, which pings and questions would wait for | Connections that bring more than 48 MiB of one burst move to socket threads. Moving all would add two wake-ups to each request of a small job. A burst ends at a pause of 10 ms; a fixed period failed on a slow machine, where it matters most. |
| Key exchanges on the loop. This machine's OpenSSL is set to P-384, 5.5 ms each, and 250 sources timed out, called again and got acknowledgements 9 s late | They run on the analysis threads, leaving 0.8 ms, and a caller waits 10 s for a handshake. The same run then had a 99th percentile of 1.5 s. X25519 would be far cheaper, but the curve is the administrator's choice. |
| Fetching what a holder lacks, 4 MiB at a time: 2.4 s for 100 MB | Four parts at once. Not measured alone. |

Slices were neither shortened nor split. On 24 four-core virtual machines the peers acknowledged all of such a job, but did not report it in time: the machines' network
takes at most 490 MB/s into one of them, so a slice needs over 0.6 s to arrive and every call to a peer waits behind one.
A pin of such a job is 3 GB, and runs for over a minute.
