# How a peer writes segments and keeps reports

**Problem.** At 400 workers the peers sync 420 MB/s in all, and the whole analyzer has three cores. Each tenth of a nanosecond a byte is
0.04 of a core. An earlier trial had seen a new file take 350 MB/s and a second one 2.4 GB/s, with no explanation.

## Four ways to write

384 MiB in 64 MiB files, 2 MiB and a sync at a time, on ext4 in a virtual machine. CPU in nanoseconds a byte, three rounds in turn:

| | new files | reused files |
|---|---|---|
| through the page cache | 3.74, 0.42, 0.35 | 0.20, 0.19, 0.26 |
| `O_DIRECT`, with a copy to aligned memory | 0.26, 0.23, 0.27 | 0.16, 0.15, 0.13 |

The slow first round is most likely the machine touching memory for the first time, which a page cache that grows by the gigabyte does all
the while. Reuse helps the cached path only while the old pages are still cached, which they are not once the budget is larger than memory.
We chose direct writes into reused files. The whole store, index included, then measured 0.26 and 0.44 in two runs on a busy machine.

Direct access has a second merit. After a failed sync Linux keeps the lost bytes in its cache, marked clean, and the next sync succeeds.
A peer restarted on that cache would list segments that are not on its disk. Recovery reads past the cache, for reports too.

**What it cost.** The holder reads a slice back to analyse it, which had been free and was now a disk read of half of all that is written.
So the store keeps the last two seconds in the buffers in which they arrived. Padding costs 2 KiB a batch on average, which matters only to tiny
jobs.

## Choices made on paper

- **Stale records in a reused file.** Zeroing the file would double the writes. Instead a table's checksum is seeded with the file's
  number and its offset.
- **Recovery.** Following batch headers is one small read for each, some 200,000 for 10 GB. A finished log gets an index file, unsynced since
  the log can always be searched. 2 GiB opens in about 0.1 s.
- **The version is in the file's name.** In the contents, one flipped bit would look like a newer format, and keep a peer from starting.
- **Reports have no index.** A day for 300 jobs is 26M reports. Files of 512 KiB, named by their first window, are read whole in 0.2 ms.
  The price is a sync for each job, not one for all, and damage in an old file is found only when it is read.

## What the simulation changed

A full store used to refuse copies like anything else, and sealing went on with one copy rather than wait for room that only sealing could
free. Copies may now overdraw the budget by half, and sealing waits. And a gap in an append used to mean "drop what is older", which was
wrong when a reader had just found damage; see [simulation](simulation.md).
