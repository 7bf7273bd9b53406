# One-core peers, and the burst at a slice's holder

**Problem.** Every figure so far came from three peers with all the cores that they wanted. On twelve one-core virtual machines,
with TLS and a user-space tunnel on the same core, 60M events/s did not run slower: it collapsed. Ten of 29 windows were published, though
the same load for each peer ran at 57% busy on three and on six. On 32 peers at 150M events/s, one window of 30 was.

We logged every question's wait, wall time and CPU time on every peer. Each row below is one 30 s run on the same machines, whose speeds differ by up
to twice. Times are from a window's close to its report, as median and worst.

| change | 12 peers, 400 workers | 32 peers, 1,000 workers |
|---|---|---|
| at the start (20 s) | 10.8 s, 15.8 s and growing | not run |
| short steps get threads of their own; no hedge for a question that waits no longer than the others | 2.2 s, 5.0 s | collapse: 2,942 hedges, 15M events refused |
| a surveyed slice keeps a quarter of the memory; "slow" is judged against most peers; turns do not depend on who seems slow | 1.35 s, 2.0 s | 3.7 s, 5.3 s |
| a slice is surveyed as soon as it is whole, and by the holder that has it | 0.8 s, 1.3 s | 2.0 s, 3.7 s |

The changes in one row were not measured apart.

## Four loops that fed themselves

- **Fresh memory.** A survey took 70 ms of CPU in memory that had been used before, and 300 to 500 ms in memory that had not: these machines
  fault each page in from their host. A peer that fell behind held more slices, so it got slower. See [slice memory](slice-memory.md).
- **Short steps behind long ones.** A walk is ten steps of 5 ms, each on another peer. With one analysis thread, each waited behind a later
  window's survey, for up to 2 s.
- **Everyone is slower than the best.** A slice reaches its holder as one burst, 40 MB at 1,000 workers, which takes a one-core peer about 400 ms. Sources
  called a holder slow after a fixed 200 ms and sent a third copy. Peers called one slow beside the quickest other, and of 32 some are always in a
  burst and some always idle. Each hedge then cost another peer a whole decode. Both now compare with the median, which for three peers is the same rule.
- **Turns.** Whose turn it was came from the window's number modulo the count of peers that seemed well, so two peers that disagreed about a third
  disagreed about every turn. And after 10 s without progress all 32 stepped in at once. The line is now of all peers, and they step in one at a time.

## A wrong guess

We first dropped the idea of surveying ahead, because the last slice's survey comes after the close either way. The logs showed that the last survey
to *finish* was as often the window's first slice. A peer is second holder half a turn after it is first, and at both sizes that burst came just as
the window's surveys began. Surveying on arrival puts the work in the quiet after the peer's own burst. It costs a second of memory, which the
smaller slices made affordable, and a wasted survey if the slice is sealed with other segments.

## Left

The first windows after a start are the slowest, while memory is first touched. At 1,000 workers the last slice takes 0.5 s to arrive, its survey
0.3 to 0.9 s, and the walk's ten calls 0.5 s. More peers shorten none of those; only splitting a slice among peers would.

## Is it the job or the cluster?

Beyond twelve peers, one growing job got later and later, which could have been the number of peers. So we ran several jobs of 400 workers: one on 12 peers, two on 24 and four on 48.
At ab8e186 the peers were 33%, 31% and 33% busy and the worst reports took 1.2, 1.5 and 1.4 s, against 4.6 s for one job of 1,400. So it is the job.

At ee533c9, on other machines, every row was slower, and four jobs on 48 peers fell behind. Their hosts withheld 12% of the time in that run against 3%, and a run that falls behind draws more
of that, so cause and effect are not clear. We did not alternate the two commits on those machines. On one large machine we did, at 1,000 workers, from 99994be: 3.75 to 4.16 cores against 3.78 to 4.19, and the same median delay.
