# Surveys by range, and the pulling walk

## The problem

Once a job is [split](placement.md), no peer holds a whole slice. The first way to analyse it was to gather each slice on one peer. On twelve machines, a job of 16,384 workers at 330M events/s took 5 to 6 s to gather a window's slices, and fell 30 s behind.
The report must not depend on the placement, since a replay has none.

## The options

| option | why not, or why |
|---|---|
| Pull segments for everything | The survey's sample reaches up to 4,096 receivers and as many senders, which is about 40% of that job's segments. Not built. |
| Each range samples for itself, and the surveys are added | The range's size would be part of the report, and ranges change size with the cluster. Not built. |
| The assembler asks the parts itself | It saves a hop, but the assembler is already the busiest peer, and it would take every part's counts by peer for ten slices. Not built. |
| **The walker makes every choice, and the parts only read** | Chosen. A survey is three steps that each read one worker at a time. A whole slice runs the same code with one part, so there is one engine and the bytes are the same. |

## What made it simple

- **Operators go by hash** between the steps and in a walk's order, so nobody needs every worker's names.
- **The survey carries all that a walk needs of the whole slice:** its number of waits, and who entered which groups. So any peer can walk, with no earlier state.
- **A walk that lacks a segment is thrown away.** Only a pass that lacked nothing answers, so its answer is that of the whole slice.
- **The manifest needed no digests by shard.** The walker lists the holders once, checks the slice's digest, and then knows each segment's checksum.
- **A canvass waits outside the queue of questions.** Inside it, walkers would hold the memory that each other's parts wait for.

## Measurements

`split_bench --seed 9`, one window in 24 parts, with 16,384 workers at 20,000 events/s unless stated. Every report was the same as that of whole slices. Sizes are MiB.

| shape | segments | to and from parts | pulled | answers | pulls in turn; most for a question |
|---|---|---|---|---|---|
| stream | 1,044 | 74 | 15 | 20 | 10; 5 |
| busy | 1,169 | 62 | 11 | 14 | 16; 3 |
| sparse | 640 | 64, then 26 | 12 | 11 | 11; 7 |
| training | 403 | 55, then 17 | 25, then 4 | 9 | 20; 2 |
| shuffle, 1,000 workers at 30,000 | 69 | 8 | 32 | 4 | 1,438; 242 |

The second figures are after lists of over 256 records were packed, not only those over 1,024, and after the [bound on hops](lazy-engine.md#following-the-bottleneck). A shuffle cannot be pulled, so a question gathers after twelve pulls.
An earlier study of an instrumented engine had found 44 rounds and 79 MB for a stream of 10,000 workers, or 5 rounds with the slices side by side, and 842 rounds for a shuffle of 1,000. It had also ruled out paths that hop between peers, and pulling single blocks: a shuffle needed about 20,000 and 27,000 round trips.

On the same twelve machines the stream then ran at 327M events/s with all 37 reports whole and right, on 0.7 cores a peer. Reports took 2.0 s once it had settled, of which 0.6 s was asking.
The training job fell 22 s behind, for the walk's CPU and not for its pulls. Only two windows were analysed at once, by a limit that was made for decoded events, which is now three times as high.

## Surveys in columns

A survey was about 700 bytes a worker, or 110 MB a window at this size, all through the assembler's one network thread. Long lists are now cut into 32-bit columns and packed with the segment's codec, which gives the 9 to 20 MiB above.
I chose that over sending names and totals once a window, since it keeps each answer a function of its own slice.

## Wrong guesses

- I first let an audit gather, as healthy jobs make none. But a backlog makes one in every window, when the cluster can least afford it. The parts now list the messages of the audited receivers.
- I blamed a failing memory test on a buffer that allowances do not count, and wrote a packer for it. The buffer was counted. The engine had become lean enough that the test's input no longer outgrew its bound.

## What is left

- A rehearsal helps only paths that start in its slice. In the middle of a training step all start in the last slice, so the pulls are in turn.
- A collective of most workers gathers its slice. Asking the parts for the last entry would not.
- A split shuffle gathers, and its walk is sequential. It was not run at 16,384 workers.
- Adding up takes 0.25 to 0.7 s at that size, much of it in touching 160 MB of fresh memory. Taking the surveys one at a time would save about half of that memory.
