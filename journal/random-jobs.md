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

## First contact with a wider grammar

Once a judge has been tuned on the grammar, fresh seeds test only the kinds of job that it has met. So nine elements were written from the report format alone,
without reading the judge, and fixed (f318b7c) before engine 4 ran on any. They are behind `--wider`, since drawing them always would have given every
known seed another job. Each job has exactly one, so that a row can be read alone. Their truth was checked against the misses of engine 3.

`build/accuracy --random 1000 --first-seed 500000 --wider --failures`, run once, at b4ef260. The last column is engine 3 on the same jobs.

| element | jobs | owed | right | wrong machine | false `none` | false an hour | engine 3 right |
|---|---|---|---|---|---|---|---|
| stealing | 102 | 874 | 99.8% | 0 | 1 | 0 | 95.5% |
| creeping | 104 | 936 | 97.4% | 7 | 1 | 18.0 | 76.8% |
| flapping | 118 | 689 | 97.2% | 15 | 0 | 0 | 90.1% |
| feedback | 112 | 695 | 96.7% | 1 | 19 | 0 | 73.7% |
| pipeline | 103 | 957 | 96.0% | 0 | 0 | 0 | 61.4% |
| two-faults | 121 | 901 | 91.7% | 0 | 0 | 3.9 | 90.6% |
| ramp | 119 | 736 | 90.9% | 3 | 24 | 36.5 | 69.2% |
| warm-up | 112 | 672 | 89.4% | 1 | 3 | 0 | 69.9% |
| hedging | 109 | 657 | 87.7% | 12 | 2 | 69.4 | 66.2% |
| all | 1,000 | 7,117 | 94.4% | 39 | 50 | 13.6 | 77.4% |

That misses all four goals: 99% right, the wrong machine in under 1 of 1,000 (it is 5.5), no false `none`, and under one false finding an hour. Engine 3 had the wrong machine in 184,
864 false `none`s and 67 false findings an hour. A row's misses are not all due to its element, since the rest of each job is drawn as before.
One healthy job (500652) has 30 of the 62 false findings: a standing `slow_operator` on a stage that is 99% busy, but whose removal gains under 1.15x.

**One truth was unfair.** Of two faults, one that cost under half as much as the other was never right, even if it would have been owed alone. Now it is right if it costs a fifth.
With only those 121 jobs run again, on the same judge, `two-faults` has 94.5% and no false finding. That makes the total 94.7%, with 13.2 false findings an hour.

The misses that teach most:

- **Work that vanishes (500178, feedback).** A host is cut off and three quarters of the batches are lost, but the rest come out sooner. The verdict is `none` and the health `fine` for 18 windows.
  Messages that never arrive go unheeded while some outputs go on.
- **A hedge hides a slow machine (500395).** Three hosts are ten times slower from the start, and latency is 1.5 times the twin's. One is named at first, and then the verdict is `none`
  in 28 owed windows. With hedges, a healthy server that takes the extra calls is also accused of `skew` (500414, 500424, 500102).
- **The usual follows a fault that creeps (500478).** A stage slows over 25 s. At 1.84 times the latency that it had before, the health is still `fine`, and 10 owed windows say `none`.
- **A stall is blamed on its victim (500201 and 500452, pipeline).** A link dies, so its receiver never reaches the collective. The verdict names that worker as absent in all 19 windows, and
  does not follow its wait to the link.
- **A quiet source under rising input (500789).** Outputs stop, and the verdict is `unexplained` for 11 owed windows. It stays so for 5 healthy ones, with "latency is 6.3x its usual" where
  it has doubled with the load.

## Left out

A job that keeps restarting: in a trace, a process that is lost and comes back under the same name has no mark of a new life, and a live cluster sees a new generation. Large
clock errors and overloads stay in the hand-written suite.
