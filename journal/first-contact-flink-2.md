# The second first contact with Flink

Six new programs were drilled against one build, f14ede62. Their author had read the manual, the drills' page and the drills' own code, and neither the analysis nor the journal's entries about it. Nothing was fixed before this was written. The answers are model-labelled.

Each run had four reserved cores of a virtual machine whose other cores were saturated with builds and tests. Before the drills, five of the programs ran in one JVM without holdup, to check them and to choose rates. There were no other trial runs.

| program | Flink | what it does | load |
|---|---|---|---|
| `logs` | 2.2.0 | Broadcast rules, a side output, unaligned checkpoints | flat out |
| `pages` | 2.2.0 | Three even stages, large records, deduplication with a time to live | flat out |
| `stock` | 1.20.1 | XML, running sums, batched upserts into PostgreSQL; `backlog=30000` | waves |
| `couriers` | 2.2.0 | Polygons, timers, batches to Redis, two slots a machine; `latency=3s` | paced |
| `logins` | 1.20.1 | CEP on RocksDB, buffer debloating, two slots a machine | flat out |
| `invoices` | 1.20.1 | SQL deduplication and a temporal join, incremental RocksDB | backlog |

```sh
bench/drills/run.py --seed 8101 --programs logs --count 6
bench/drills/run.py --seed 8102 --programs pages --count 5
bench/drills/run.py --seed 8103 --programs stock --faults frozen lock failing-checkpoints longer-messages slow-database slow-card
bench/drills/run.py --seed 8103 --programs couriers --faults more-input quota hot-key slow-database rival pauses
bench/drills/run.py --seed 8103 --programs logins --faults pauses lost-packets hot-key more-failures quota
bench/drills/run.py --seed 8103 --programs invoices --faults less-input rival quota hot-key slow-card lost-packets
bench/drills/run.py --seed 8104 --programs logs --faults poison-lines lost-packets frozen --lasting 0
```

The faults of the last five runs were chosen before those runs, because a random draw had left out every hot key.

## The result

These are the grader's figures for all seven runs, unchanged. The analysis was first read while the last two were running, when their programs, faults and build were already fixed.

| mark | result | goal |
|---|---|---|
| named rightly and for good in 10 s | **23 of 28** | 97% |
| the first suspect is right for good in 3 s | **24 of 28** | 95% |
| lasting faults that are confirmed and page | **3 of 4** | 95% |
| wrong restarts; pages for a healthy job; all-clears for a harmed one | 0 s; 0; 0 s | none |
| healthy seconds | 1,131 | 7,200 |
| with a confirmed finding | **1.1%** | under 0.5% |
| with a lead or `unknown` | 3.5% | under 5% |
| `gain` is given | 21 of 23 | 80% |
| its error at the median and the 90th percentile | **5.1%** and 14.2% | 5% and 15% |

## Each miss

Times are seconds from a run's first window.

| run and fault | mark | what happened |
|---|---|---|
| `logins`, `quota` | named, suspected | It was right for 73 of 74 s. At 293 it was a confirmed `slow_link` between the two healthy machines, for a round trip of 4.3 ms against 1.1 ms (1430). |
| `logins`, `hot-key` | named, suspected | It was `skew` on the right subtask for 17 of 19 s. The first and last were `slow_link`, for round trips of 2 to 5 ms (1430). |
| `logs`, `poison-lines` | named, suspected | The right stage was named, except at 89 to 92. Those were a `slow_link`, twice confirmed, for round trips of 1.1 to 2.0 ms (1430). |
| `logs`, `frozen` | named | It was `silent_worker` there for 18 of 19 s. At 183, between two confirmed reports, it was `unexplained`, with "missing events (80%)" (1434). |
| `stock`, `lock` | named | **The description's answer was too strict.** It allowed only `slow_dependency`. The verdict was `slow_operator` with the cause `blocked`, and gave the line of the upsert and PostgreSQL's address, from its first second. The manual promises just that of a blocking call, and `slow-database` accepts it. The description now does too, and the recording keeps the miss. |
| `stock`, `slow-card` | suspected, gain | Every report's first suspect was right, but one early answer, at 87, put first a round trip of 1.9 ms between the healthy machines (1430). Small records filled Flink's buffers and not the sources' backlog, so health stayed `fine` and the verdict a lead for 15 s, while the job fell 60,000 records behind (1433). |
| `stock`, `slow-database` | paged | The objective's clock reached 60 one second after the fault of 75 s had ended. The first 50,000 late records were in Flink's buffers, so the sources' backlog passed the limit only after 17 s. That is as the manual says. |
| `logins`, healthy | confirmed for 7 s | In its first 20 s, "the network of machine1 is slow", for 4.2 ms "against 608 µs before and 5.4 ms between other hosts" (1430). |
| `stock`, healthy | confirmed for 4 s | In its first 10 s, "the job is falling behind its input". That was true while the JVM was cold, but the drills count a warm-up as healthy. |
| `invoices`, healthy | confirmed for 1 s | At 218, just after a recovery, the join took 2.2 times as long in RocksDB's iterator. The job kept up, so the finding was needless, though its measure may be true. |

## Wrong answers that the grader does not count

Every run's verdicts were read, span by span, beside the job's own counts. The grader's losses agree with those counts. It grades nothing between a fault's end and the recovery, and that is where most false sentences were.

- **1430.** In `logs` at 98 and 99, as a rival left machine1, a confirmed "the network of machine3 is slow", for a round trip of 1.0 ms against 0.4 ms. In `couriers`, leads of the same kind at 223, 290 to 294 and 394 to 395, and in `logins` at 188. All were on busy cores, with no fault in the network.
- **1431.** In `stock` at 402 to 407, "the job is falling behind its input: its backlog grows by 13049 records a second, while it reads 1898". It read 18,000, and the same reports' `backlog` fell by 12,000 a second. At 193 the same sentence was confirmed while the backlog fell.
- **1432.** In `stock` at 108 to 111, "the job is flat out, and its throughput has fallen by degrees to 63% of what it was". It was working off a backlog, at 1.7 to 2 times its usual rate.
- **1313, which is known.** In `pages` at 98 and `logins` at 99, a restart was advised for a whole second after the pauses had ended.
- **1434.** In `stock` at 240 and 241, a frozen TaskManager's verdict lost its confirmation and its advice for 2 s.
- In `invoices`, a hot key cost no throughput, and the job was never further behind than usual. It was rightly named, but 44 of its 75 s counted as harm, so a longer one would probably have paged.
- A frozen TaskManager's sentence names one of its tasks, and not the process or the host.

No healthy spell lasted much over 90 s, so the absence of needless pages says little. Lost packets cost `logins` and `invoices` nothing, and are not graded. Four faults of `couriers` cost 5 to 19%, so they are not graded. All four were named rightly, apart from that one second at 223. Its pauses did not breach `latency=3s`, and the alert's clock stayed at 0, as it should.

## Afterwards: 1430

This bug had a part in four faults that were missed, and 7 of the 12 healthy seconds with a confirmed finding. `tcp_trouble.cpp` takes the shorter of a pair's two round trips, because a host that lacks CPU lengthens only the one toward it. But in a Flink job that is flat out, both hosts lack CPU, so both are long. Three times the usual and 1 ms were then enough to claim all of the job's harm.

| option | result |
|---|---|
| Raise the floor from 1 ms to 15 ms. | It was not built. In the recordings, the false round trips of these programs were 1.0 to 5.8 ms, but true slow cards had 1.7 to 8 ms in `language`, `margins`, `encoder` and `ocean`. |
| Raise it by the measured wait for a core, to 15 ms times the part of the window for which the less crowded host's workers waited. | This was chosen. |

All finished recordings of drills were graded again, and only three changed. These are no longer figures at first contact.

| recording | before | after |
|---|---|---|
| `logins`, `quota` | named in 33.9 s | 1.9 s |
| `logs`, `poison-lines` | named in 16.4 s | 1.5 s |
| `pages`, `more-hashes` | suspected in 2.5 s | 1.5 s |
| `logins`, `hot-key` | missed | still missed, for a lead in its last second, when the other two hosts had little to do |
| `logins`, healthy | 7 s confirmed | 4 s confirmed, and **one of them advises a restart** |

That advice is bug 1435, which the false network had hidden by chance. At 9 s the job worked through 21,000 records a second, but its sources read 3,600, probably because debloating was shrinking its buffers. holdup takes the sources' reading for the throughput, so it saw a loss of 76%, and a cold JVM took the blame. Bug 1433 is the same measurement from the other side, with buffers that fill. Both need the records in flight to be counted, which was not done.
