# An accuracy test that does not wear out

## The problem

The hand-written suite gave the judge 99.6%, while recordings of real incidents gave it 66%. Each set of held-out shapes could be used once:
its misses became rules, and then it was a tuning set. The suite also failed only on wrong accusations, so a judge that said `none` to
everything would have passed CI.

## What was built

A grammar draws the job, its placement, its instrumentation, its untidiness and its fault from the seed (docs/random-jobs.md). It was written
from the report format and the recordings' known answers, without reading either judge. The simulator is the suite's own. The hand-written
cases with four workers gave the same table, to the byte, after its first new effects were added.

The judge of 0.3.0, on seeds 10,000 to 11,999: 72.2% of 15,111 owed windows right, the wrong machine in 141, `none` at twofold harm in 3,122, and 131 false findings an hour.
The run took 6.8 CPU-minutes. On seeds 0 to 999 it had 88 to 100% for stragglers, slow hosts and slow links, and under 8% for absent members, quiet or
stopped input, dependencies, packet loss, serial phases and a rotating straggler. Of the 53 jobs with false findings there, 29 named a busy consumer that nobody
waits for, and 16 another stage that did not limit the job by a fifth. Only 8 accused a machine or a link. The hand-written suite never counts `slow_operator` as false, and shows
0.4 an hour.

## Decisions

**Truth for each window, not for each fault.** The suite gives a fault one impact, and owes every window after a lag. That cannot grade a serial phase
that comes and goes, packet loss that bites in some windows, or a dead link in a ring. In one such ring of 29 ranks the harm went 1.1, 1.3, 1.5, 1.8, 2.4 and 3.5 in
successive windows. So harm is measured in each window against the run without the fault, and the deadlines count from when the harm began.

**Harm must show against the job's past too.** A twin run is something no judge has. If input ebbs as a fault begins, latency can be twice the twin's and no worse than
a minute ago. And a paced stream with 5 ms of latency went from 3.4 to 14 ms between healthy windows. Hence the lesser of the two ratios, and the bar of 1.15
times the healthy job's own worst spell.

**A grey zone, from 1.15x to 1.25x.** The promise is "about a fifth". With one threshold, a judge would be marked on which side of it the noise fell.

**A standing finding is tested, not listed.** The other way was to measure every role, host and chore of every job in advance, which is a dozen more runs of each. Running the job again without
what a verdict names costs nothing unless there is such a verdict. A stage is excused only if it limits throughput: every stage adds to latency, so
any could be excused by that. When two stages of a flat-out job are nearly equal limits, neither is excused. `none` is never wrong there, so this is strict but can be met.

**Any worker of a slow host is a right answer.** The suite demands the exact extent. The recordings' known answers do not, and in a drawn placement one worker often accounts
for all of a host's excess. The suite keeps the stricter rule, so both are tested.

**Latency without outputs is not owed here,** though the suite owes it. The job has not said what its users wait for.

**Vital signs are worked out after the run,** from the trace and the faults. Only late wake-ups and retransmissions are counted as they happen. A scheduler in the simulator would be more honest
about contention, but would change every hand-written case. The signs are therefore too clean, and the `cause` column is an upper bound.

## Mistakes found in the truth

These came from reading the old judge's misses, and asking of each whether a perfect judge could have avoided it.

- A pool whose hung worker came back had a backlog there, which reads as `skew`. While a backlog drains, only another machine is now wrong.
- With two hosts, one's lossy way out is the other's lossy way in, yet naming a worker there was "the wrong machine".
- Retransmission time-outs doubled without limit, so that packet loss could be one message lost for seconds. They now stop at 600 ms.
- Flat-out jobs had no latency at all, so they had "recovered" while their queues were still full.
- Steps were counted at their nominal length. With waits for cores and collections, one job's 97 ms were really 140.
- Any stage after one that multiplies its rows was right, however idle.

Two more came from the new judge's misses:

- A rank that slept on its timer ended that wait by taking a batch from its loader, which had lain there for 100 ms. Those events say "a slow link". It now runs first.
- Sinks that send nothing and fall silent are no different from lost telemetry. A worker is now frozen or cut off only where the others would miss it.

With both mended, the old judge had 72.3% of 15,124, the wrong machine in 126, `none` at twofold harm in 3,128, and 123 false findings an hour.

## Left out

A job that keeps restarting: in a trace, a process that is lost and comes back under the same name has no mark of a new life, and a live cluster sees a new generation. Two unlike faults at
once, large clock errors and overloads stay in the hand-written suite.
