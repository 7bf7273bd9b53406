# Many jobs

**Problem.** Every peer took part in every window of every job, and every report went through etcd and was synced on every disk. So a small job cost 33 ms of CPU a second, more peers carried no more jobs,
and the limit was 256. The goal was 2,000 jobs of 8 workers at 1,000 events a second on 8 cores, which is 4 ms a job, with every report within 2 s, and 1.8 times the jobs for twice the peers.

**Outcome.** A job costs 6 to 9 ms, so the goal for CPU is missed by half or more. [Many jobs](../src/cluster/README.md#fleets) describes the design.

All figures are single runs of `bench/fleet/run_fleet.py` on a 32-core AMD EPYC virtual machine. In these, at `4ee75dd4`, it was otherwise idle, and the peers had 20 cores.

| run | cores: peers, etcd | ms a job | reports: median, p99, worst | |
|---|---|---|---|---|
| `--jobs 1000 --peers 3` | 5.16, 0.77 | 5.9 | 0.48 s, –, 0.72 s | |
| `--jobs 2000 --peers 6 --mixed --kill` | 11.56, 1.57 | 6.6 | 0.86 s, 1.98 s, 2.98 s | 400 jobs struck at once had their answers in 2.3 s, and 3.4 s at worst |
| `--jobs 2000 --peers 6 --tls` | | | | [collapsed](#overload) |

The other runs had eight cores, at a load average of 40 or more. Like runs differ by a quarter there.

## The cost of a job

Six peers. The rows also gained from the other work of that day, on the engine, the judge and the ledger's client, so they do not tell the changes apart.

| each on top of the last | jobs | cores: peers, etcd | ms a job | worst report |
|---|---|---|---|---|
| before | 128 | 3.1, 1.08 | 32.7 | |
| groups, analysis in one task, bodies out of the ledger | 400 | | 16.1 | overloaded |
| gRPC and group commit; no surveys ahead for grouped jobs | 400 | | 12.7 | the load lagged |
| as first committed | 500 | 3.68, 0.48 | 8.3 | 0.8 s |
| five slices to a request, replies that share a write, no look at other peers' jobs, jemalloc | 500 | 2.53, 0.54 | 6.1 | 0.63 s |

The last run had 229M events, all counted, and 29,000 verdicts, all right. The times leave out a job's first and last reports, which wait out the grace as ever, and took up to 6.6 s.
A run of 1,000 jobs was void: its load lagged by 11 s, and its small stores filled.

What is left is flat. Analysis has 48% of the peers' samples: surveys 10, the walk 6, writing the report 7 and compressing it 3. The loop has 40%, of which 13 are connections and 6 the ledger's mirror.
The engine and the judge alone took 2.3 ms a window at the start, so 4 ms needs a calm window to skip work, and not only cheaper plumbing.

With `--jobs 300 --mixed --kill`, all 142M events were counted and no verdict was wrong. The worst report took 0.59 s, and the 40 jobs that were struck at once had their answers 2.0 s after the onset.

## More peers

Eight cores cannot saturate twelve peers, so this compares a peer's CPU at the same number of jobs for each peer. The last column is inferred from that.

| peers | jobs | cores a peer | etcd | ms a job | reports: median, worst | jobs for twice the peers |
|---|---|---|---|---|---|---|
| 3 | 200 | 0.377 | 0.34 | 7.4 | 0.40 s, 0.52 s | |
| 6 | 400 | 0.415 | 0.64 | 7.8 | 0.46 s, 0.65 s | 1.8 |
| 6 | 250 | 0.275 | 0.40 | 8.2 | 0.36 s, 0.48 s | |
| 12 | 500 | 0.321 | 0.57 | 8.8 | 0.93 s, 3.5 s; the load lagged by 1.2 s | 1.7 |

## Overload

When 2,000 jobs began over TLS within 5 s on a new cluster, it fell behind and had not recovered after 79 s. 900 jobs do the same on the busy machine, where the peers get three cores. Two things made a lag feed itself:

- Every peer looked at every late job ten times a second, in case it should stand in. That was 25% of the samples, and is now 1%.
- The windows from before the cluster became a fleet each took twelve rounds of questions. They are now analysed in one task too.

With the first change that run published 2,500 reports, and with both 15,700, of some 25,000. All peers were then ready at its end. It needs twice the CPU that it gets, so it does not show a cure.
What is left: a source sends a third copy when its holders are slow, a second peer takes up any job that has stalled for 10 s, and an archive that is behind fetches only 16 jobs at a time, and answers 503 meanwhile.

500 jobs over TLS passed in two runs of three. In the other the load lagged by 2.6 s, most reports waited out the grace, and some events were not acknowledged, and a tenth were in no report. The cause was not found.

## Choices

- **A fleet is a mode, entered for good above 32 jobs.** With few jobs, rotating slices spreads the load better, and a report in the ledger needs one sync less. So a small cluster takes the path that it always took.
  A mode that could end would have to move all history back.
- **Commits in batches, not by group.** One key for a group would tie its jobs' graces together, or need a record that is rewritten for each. A job keeps its own keys, and the ledger's client sends many in one transaction.
  The price is six writes a second for each job, which every peer mirrors. That is what will limit a fleet next.
- **Keepers are named in the ledger, and holders are computed.** Events can go to whoever is up, since each span names its holders. History must not move each time a peer restarts.
- **A report is synced once, to a log that all jobs share.** A sync of each job's own file for each report would be hundreds a second. Those files are synced up to 12 s later.
- **The ledger still takes a body when too few keepers can.** So a fleet publishes whenever a plain cluster would.
- **The judge's state is still read from the previous report.** That takes 0.06 ms, and keeping it in memory would add a second way to reach a verdict.

## What failed

- *Holders by rendezvous for each job* gave way to 60 groups, which let the ledger name all keepers in one small record.
- *A fixed 6 s before a job's file is synced* broke the bound on the ledger's size when a disk hangs. The delay now grows with the jobs, by 20 ms each.
- *A job's last report* was to go into the ledger whole if the job was known to have ended. That missed some.
- *A dead peer stayed a keeper, with no stand-in,* until it was removed, and the status did not count keepers. An independent test lost four of seven peers in turn, each loss announced as survivable, and with them the reports of 4 jobs in 100.
  The simulation had missed it, as its peers always come back.
- *Repair copied one window at a time,* which fell behind in the simulation with only six jobs. Small windows are now copied side by side.
- *Streams' numbers could collide:* among 2,000 jobs that start in one second, with a chance of about 12%. A key in the ledger now claims each.
- *Compressing a job's reports together* shrinks one from 8.6 KB to 6.2, and was not built. Three quarters of a report is the judge's `state`, without which it has 2.1 KB. Only the newest state is needed to go on,
  so that is the way to a smaller history, but a report's bytes are final, and so it needs a new format.
