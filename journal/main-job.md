# The main job, and the number that matters

**Problem.** "Fast and accurate" does not say what to optimise. We needed one job and one number before choosing
anything else.

**The job.** While a dataflow job runs, publish one final report a second that names what holds it up.

**The number.** Time from a fault's onset to the first right answer that stays right. A wrong or absent answer counts
as never. The target is 5 s, at 60M events/s (400 workers at 150,000 each) on three analyzer cores, and then 150M.

Our first version of the number timed only the reports that were right. That rewards failure: an analyzer that gives
up on hard windows looks quicker. False accusations are the second number. At one report a second, being wrong in 1%
of healthy windows would page somebody 36 times an hour, so the bar is under one an hour.

## What exists

| | what it tells | how soon | how we know |
|---|---|---|---|
| SnailTrail (NSDI 2018) | each activity's critical participation | 0.25M events/s on one thread at best, 0.7M on eight; 32 s for 0.1 s of the 400-worker load | built and ran it |
| ST2, its successor | invariants and hops, for Timely only | 11.8M events/s on 32 workers, for building the graph alone | derived from its benchmark logs |
| Flink's UI | busy and back-pressured time of a subtask | seconds, with no dependencies or links | its docs |
| Google Dataflow's bottleneck detector | a step and a likely cause | after five minutes of delay | its docs |
| NVIDIA's straggler detector | a score for each rank | every 60 to 300 s | its source |
| Scalasca, CRISP, HolisticTraceAnalysis | critical paths | after the run or the request | abstracts, source |

SnailTrail is the nearest, and running it shaped the promises. It matches messages only inside a window and makes up
a send for a receive that has none. Its path counts overflowed in all five of our one-second windows. It said nothing
when we removed a worker's events, and two runs of one trace disagreed. Hence matching across windows, `unknown` in
place of invented edges, the `missing` list, and reports that replay to the same bytes.

For the cost inside the job, Tracy records an event in 9.5 ns with an unbounded buffer, and LTTng-UST in 70 ns.
`rdtsc` alone takes 9.3 ns and `clock_gettime` 22 ns, so a 15 ns budget leaves room for a counter read and one store.
