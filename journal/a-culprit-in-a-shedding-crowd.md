# A culprit in a shedding crowd

## The problem

On 400 rented machines holdup named 1 of 11 harmful faults, and none was the first suspect within 3 s. The job shed 600 to 900 ms of each second, and some machines always lost time to their hosts.
Worker 37 was a 7.9x straggler for 12 s. Its row had busy 1.0, 21 to 25 µs a record against 3, and the largest backlog. It was in no list of suspects.

The raw events were gone, but every report holds the judge's whole past. Decoding that, and later replaying the rows, showed seven causes.

| whose | cause |
|---|---|
| crowd | From its 19th second `enrich` was *restless*, so its instances were compared by means. The past keeps 256 of 2,400 instances, and those are the oddest, which probably made it look so. Means take four windows, and any one instance with 1.75 times the typical load vetoes every slow worker. The noisy machines had vital signs, so they alone were judged by the window. |
| crowd | A worker with no time to spare claims all of its busy time, path or not. Two to twelve did so in most windows, with an excess of 0.4 to 0.99 each. |
| crowd | *Noise* is the sum of the excess that comes and goes, and was 0.6 to 2.3 in a window. A suspect must exceed 1.5 times that, and cannot exceed 1. The rival on worker 39 had an excess of 0.87 for ten windows, and its test stayed at 0. |
| crowd | A hot key is excused as work that very slow workers have left, by 1.5 times the load for each of those. Some were always there. |
| both | Results took 0.5 to 1.2 s, so paths outlasted their windows, and the job was taken to be flat out. Its told latency went from 0.6 to 6 s and was ignored. With no harm and no suspect, worker 37's usual cost was learnt up from 1 to 6 times its like's. |
| shedding | Results came every 250 ms, all at once. The kept 100 to 300 ms had none, one or two such epochs, so throughput read 0% to 260%. The step was 13 ms, so the guard on steps let that pass. |
| shedding | A worker with less load than its like is taken to build up a backlog, which later excuses more load. In a sample that is chance, and in the simulated crowd it turned hot keys into "working off a backlog". |

So the crowd hid the culprits, and shedding gave the false figures. I had expected the reverse.

## Which measure

In the real rows, I planted each of five real culprits (a straggler, two rivals and two hot keys) at each calm second, which gave 1,120 cases. The table says how often the culprit led by each measure, for good.

| measure, while a worker is at least 97% busy | in 3 s | in 4 s |
|---|---|---|
| windows in a row | 45% | 71% |
| its told backlog | 79% | 83% |
| **time beyond its own usual busy time (*overtime*)** | 94% | 99% |
| the same, weighted by its backlog | 97% | 100% |
| the same, weighted by the logarithm of its cost or load | 99% | 100% |

Windows in a row fail because the worst machines are saturated for up to 10 s. Those are usually busy too, so they gather little overtime. Plain overtime was chosen: it needs no backlog, no records and no stage, and costs one number for each worker.
In calm windows the largest was 0.6 at the median and 2.05 at the 99th percentile. A culprit gains 0.7 a window.

[The judge's page](../src/analysis/judge/README.md#many-noisy-machines) has the rules. They hold only in jobs that are measured to have such bursts, so other jobs are judged as before. Ranks in collectives have no queues, so they are left out.

## Results

**The real rows.** A scratch program made each report's rows and path shares, and the workers' own logs, into an observation for the real judge. It has one operator for each worker, no links, and invented counts of messages and outputs.
It has the five real faults, and 60 plantings of them among the calm seconds. The measure was chosen on these rows, so this is no fresh test.

| | first suspect in 3 s: real, planted | verdict in 10 s: real, planted | leads in 335 calm seconds |
|---|---|---|---|
| without overtime, and with the old rates and latency | 2 of 5, 31 of 60 | 1 of 5, 0 of 60 | 5 |
| with the new rates and latency alone | 0 of 5, 5 of 60 | 0 of 5, 0 of 60 | 5 |
| with overtime alone | 5 of 5, 55 of 60 | 5 of 5, 60 of 60 | 10 |
| with both | 5 of 5, 56 of 60 | 5 of 5, 60 of 60 | 10 |

None of those leads was confirmed. The second row is worse than the first, probably because a harm with no culprit gets the stage named.

**The simulator** lacked hundreds of machines, a job in which all wait for the slowest, and bursts that saturate. `accuracy --large-crowd` has them. Its losses were fitted to the real costs, which were 1.14, 1.48, 2.67 and 5.2 times the median at the 75th, 90th, 98th and 99.7th percentiles.
My first fit left some machines overloaded for good, and its healthy latency rose to 5 s, so I capped the loss. Seeds from 100 were used in tuning. All runs have `--shed 7`.

| `--large-crowd` | first suspect in 3 s | named in 10 s | confirmed in 10 s | false spells, confirmed | healthy windows that accuse a noisy machine, confirmed |
|---|---|---|---|---|---|
| 32 jobs from seed 100, `--tell 100`, without | 9 of 24 | 12 | 9 | 0, 0 | 37%, 5.8% |
| the same, with | 17 of 24 | 24 | 24 | 6, 0 | 25%, 7.2% |
| 48 fresh jobs from seed 9000, `--tell 50`, without | 15 of 29 | 18 | 17 | 0, 0 | 35%, 5.1% |
| the same, with | 25 of 29 | 28 | 28 | 7, 2 | 25%, 5.6% |
| 48 fresh jobs from seed 20000, after one more change, without | 18 of 28 | 22 | 20 | 1, 0 | 41%, 8.2% |
| the same, with | 22 of 28 | 27 | 27 | 7, 0 | 27%, 8.0% |

"Without" switches off overtime and the new rates and latency, but keeps the change to backlogs. In the five late first suspects that I read, another machine really was overloaded for 3 to 12 s at the same time, and had the most overtime.
That last change lets a hot key count under shedding once it has a window of overtime, even where the crowd is too quiet for the other rules.
The new false spells are `unexplained` or `slow_operator`, for latency that the crowd did raise.

**Other jobs.** The recorded drills and 117 of the 118 graded traces give the same lines as before. `training-uneven-batches` still passes, but has 8 false alarms for 6: two false leads became `unknown`, and so did one `none`.
Its 64 ranks exchange messages and enter no collective, so the rules may hold for it. That is not traced further.
The lines are also the same for 600 jobs of `--mixed --tell 50` from seed 7200000, but for one miss fewer.
In 300 plain jobs with `--shed 7 --tell 50` from seed 7100000, fewer windows have a throughput, and that costs something:

| | before | after |
|---|---|---|
| named in 10 s, of 183 | 134 | 134 |
| confirmed in 10 s | 124 | 118 |
| first suspect in 3 s, of 178 | 131 | 129 |
| false spells; confirmed | 18; 11 | 7; 1 |

**The real `holdup synth`** ran with 50 workers in one process on two shared cores, and its events were analysed with and without 700 ms shed. In healthy seconds the old shed throughput was about 0.85 of the usual, where whole windows gave 1.0, and that confirmed a finding before the first fault. Now no throughput is given, and the finding is still a lead by then.
But the threads crowded one another, so the verdict named the process throughout, shed or not. That run says nothing about finding a culprit.

## What is open

- No real cluster has run this.
- The first suspect misses the aim of nine in ten in the simulator. Weighting overtime by cost or load, as in the first table, was not tried in the judge.
- Jobs of collectives on noisy machines gain nothing.
- Links, networks and pauses gain nothing from overtime. They are still set beside the sum of the noise, which is smaller now. Few of them stand out from the crowd in the simulator, so they are hardly tested.
- The eight machines with a finding in 19 of 29 healthy seconds are too few for these rules, and were not saturated. They are judged as before.
- A job needs about seven windows before its bursts are known.
- Workers that catch up after a long fault can be named for `skew`, as leads.
- A shedding job whose outputs have ceased behind a frozen worker is `slower`, and not `stopped`, while its sources go on sending.
- The means of a restless stage are still wrong in a job of over 256 instances. Overtime only goes round them.
- Overtime needs each worker's usual busy time. A focus must keep that, and the overtime, for every worker, or include those with no time to spare.
