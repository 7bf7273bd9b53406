# What a slice keeps until its walk

## The problem

A window's ten slices are all surveyed before the first is walked, since the surveys decide where paths start. In between,
each kept its waits, runs and sends as plain records: 17 bytes an event, beside 2.6 of segments. That made a peer
4.3 GB at 1,000 workers, against a goal of 2.5.

On one-core virtual machines it also cost time. The first touch of a megabyte took about 2.5 ms there, so a survey of 6M
events took 300 to 500 ms in fresh memory and 70 to 80 ms in used. Twelve peers that fell a little behind held more
slices, touched more fresh memory, and never caught up.

## Designs

The walk reads little, but from everywhere: every worker has outputs, and each hop lands on another worker.

| idea | verdict |
|---|---|
| Keep nothing, and build a timeline again when a path visits it | Not built. All are visited, so it doubles the work. |
| Keep checkpoints into the segment, and decode a short stretch for each hop | Not built. A seq is a running sum on its link, so a checkpoint needs the state of every link, and finding a send by its identity still reads all of a worker's. |
| Walk from the slice's own outputs during the survey, and keep what that reaches | Not built. All the plain records still exist at once, and the paths from the next slice are not known yet. |
| Resolve each waking receive to its send, and drop the sends | Not built. On paper it keeps 3.3 bytes. But a slice's look-ups ask about half of its senders and an audit about all, which would be decoded again. |
| Keep everything, in columns of as few bits as they need | Built. Nothing is decoded twice, and the walk hardly changed. |

A column is laid out in 32 lanes, so that packing is a few shifts of whole vectors, and reading one number is two loads.
The segment's own columns would not do: their widths vary number by number, so they cannot be read in place.

| step | bytes an event kept, at 400 workers |
|---|---|
| plain records, and hash tables of the senders that look-ups asked about | 17.8 |
| the same fields, packed; a sender is scanned, and indexed only if one question asks about it more than 24 times | 4.7 |
| one list of runs and waits, so that a wait's end, a send's phase and its operator follow from a stretch's number; times relative to each row of 32 | 4.3 to 4.5 |

That misses the 4 that I aimed at. These jobs are seconds old. A seq's column is as wide as the spread between a worker's
links, so I expect up to a byte more in a job that has run for days.

| `engine_bench`, three seeds | bytes an event with the segments, before | after |
|---|---|---|
| 400 workers | 19.8 to 20.1 | 6.8 to 6.9 |
| `--workers 1000` | 19.2 | 6.8 to 6.9 |
| `--islands 4` | 19.5 to 19.6 | 6.5 |
| `--between-halves-ms 80` | 23.7 to 25.8 | 7.2 to 7.6 |
| `--backlog-seconds 3` | 22.9 to 23.4 | 7.2 to 7.3 |
| `--workers 2500 --rate 10000` | 22.3 to 22.4 | 11.5 to 11.7 |

A running survey also holds the receives that it will match, at 28 bytes each or about 5 an event, in pages that the next
survey uses again. The timeline being built is in a megabyte of the thread's own.

Packing made the engine up to 20% slower, which the [new builder](engine-speed.md#a-builder-with-no-branches) won back.

On a cluster of three, at 400 workers and with one peer killed, in three pairs of 12-second runs, the largest peer went from
1,520 to 1,610 MB to 1,103 to 1,114, and the peers' CPU from 1.9 to 2.1 cores to 1.5. Other changes of that hour are in those figures too.

## The horizon of a bundle

`analyze` held the segments of the last ten windows in case a look-up wanted them: 1.5 GB at 400 workers, nearly none of it
ever read. It now remembers where each is in the file, and its checksum. I chose reading again over `mmap`, with which
a file that is cut short meanwhile kills the process. A pipe or a gzip file cannot be read twice, and still holds its horizon.

A bundle of six windows of 400 workers went from 2.0 GB to 0.51 GB, and from 2.1 to 3.6 s in the kernel to 0.2 to 0.6.

## How I knew that nothing changed

After each step a throwaway fuzzer compared the bytes of every answer, old against new, for 2,000 random jobs with equal
times, gaps, restarts, repeated and huge seqs, and strangers as peers. I also compared the reports of the recordings in
`tests/data` and of four exported bundles. `builder_test` keeps a part of that, against `segment::apply`.
