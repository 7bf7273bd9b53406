# Admitting jobs by measured CPU

**Problem.** Jobs were admitted by memory alone, and small jobs never shed. So a cluster that was offered more than its CPU could carry fell behind on every job, filled its stores, and then got slower still (1331).
A trial with a fixed limit showed three further things: racing hellos overshot it, jobs that were admitted late brought backlogs that stalled the cluster again, and a peer's loss is harmless from half load but not from three quarters.

## What is measured

| option | why not |
|---|---|
| Jobs for each core | A job's cost differs several times with its workers, events, sources and machine. |
| The peer's own CPU, against its cores | The peers of `holdup up` share their cores, and each would count them all. |
| Admit until reports are late | That finds the cliff, and leaves no room for a lost peer. It is kept as a second condition, for disks and the ledger. |
| The time that threads wait to run | It rises only near the cliff. |
| **How busy the cores that the peer may use are, whoever uses them** | Chosen. It needs no knowledge of who shares what. |

Alone, that would refuse everything on a machine that others fill. So 32 jobs are always admitted, and the peers together may always use a quarter of one machine.

## Who decides

| option | why not |
|---|---|
| Each peer takes its share of the room | Shares of a stale count add up to more than the room, and no peer has the whole list of refused jobs. |
| A compare-and-swap on a counter | It allows one opening for each round trip to the ledger, with all other peers' tries wasted. |
| **One peer decides, and counts its grants until the ledger shows them** | Chosen. Two may decide for a moment as peers fail, which costs a second's allowance at most. |

At first each peer admitted a small cluster's jobs by itself, to spare a call. With commits held up for 400 ms, that gave six places where three were assured, so it went.

## Wrong guesses

The simulation found the first two.

- **An idle cluster says nothing of how a job's cost is shared among machines.** The measured share was 0, and its floor a twelfth, so three peers took 21 jobs that overloaded them. The floor is now an even share.
- **No measurement meant no bound.** For half a second after all peers had restarted, waiting jobs took the places of jobs that were restarting.
- From that followed, on paper, that **a stall makes jobs look cheap**. A job now counts as measured only as far as reports really flow.
- **Programs of low priority do not make way** for a process of another session or control group. Their time first counted as spare, and beside such compilers 323 jobs were admitted, whose slowest 1% of reports took 2.6 s.
- **A refused job is not free.** At three requests a second each, 1,118 of them on six peers with TLS left room for only 82 jobs. Such a job now asks every few seconds, and a source first dials three seeds, not all.
- **A backlog is no lack of room** (1406). With 41 light jobs, one that started during an outage was refused for 22 s while the others caught up. While reports are late, jobs are now admitted as far as a quarter of one machine carries them at the usual cost.

## No exception may raise the room

The fix of 1406 gave room *because* a job was late, by a guess from the count of cores. On 64 cores one late job so took the room from -436 jobs to 467 (1842). Yet a backlog's CPU looks just like an overload, so no rule on one moment's figures can both keep 1406 and refuse 40 heavy jobs.

| option | why not |
|---|---|
| Bound the guess by the measured event loop | A backlog fills the loop too, which brings 1406 back. |
| Divide the CPU by the rate of reports | While a backlog is being taken in there are no reports yet. |
| Apply the guess always | It ignores slow machines and heavy jobs, up to 87 jobs on four cores. |
| **Apply it always, within what was last measured while all was well** | Chosen. The guess also stops at half of the loops' limit, about 140 jobs on three peers. While reports are late or a peer is lost, that memory bounds the measured room too. It lasts five minutes, or until cores are added. |

A test draws 20,000 clusters and makes each worse in four ways. It found that late and stalled jobs diluted the events of new ones. By reading, new jobs diluted the share of late ones, and late jobs excused the others' stall. One exception is left: load that falls on only some peers can lower a unit's estimated cost by a tenth, as it shows that the peers do not share their cores.

**Weights.** A container cannot see its siblings' weights, and a light thread's waits for a core say little of what it could get. So the default weight is taken for one core, and counts only against the time that other groups really take. That is too little for Kubernetes' older conversion to cgroup 2, by 2.5 times, which errs on the safe side.

**Short jobs.** A stopped job counted at its full cost for a minute, so idle peers took 64 of 698 jobs of 2 s. It still keeps its place, but one that ran for under 10 s counts by the cube of that part, also among the 32. My first try, the square of 20 s, gave away the places of jobs that had run for 13 s, which `AJobKeepsItsPlace*` showed. It also went by the job's `last`, which comes seven seconds after its events. If many such jobs all return and then stay, the cluster is overfull. Counting every stopped job by its duty would have given away the places of jobs that restart.

On three cores that compilers filled, 259 of 696 such jobs, ten a second, now had events acknowledged. Idle cores were not tried. A short job still counts in full until its first window's grace is over, and its CPU raises the cost of a unit, as it is never measured.

## Figures

These are single runs of `bench/fleet/run_fleet.py --may-refuse` on five cores that the load shared, on a machine that was otherwise full.

| offered | admitted | cores of peers and etcd | reports: median, slowest 1%, worst | |
|---|---|---|---|---|
| 1,200 on three peers | 232 | 1.8 | 0.61 s, 1.06 s, 1.11 s | the first version |
| 1,000 on three peers | 248 | 1.3 | 0.52 s, 0.84 s, 0.99 s | compilers filled the cores |
| 1,000 on three peers, TLS | 162 | 1.5 | 0.99 s, 3.08 s, 3.85 s | likewise, and the load lagged by 0.7 s |
| 700 on three peers, TLS | 275 | 1.7 | 0.39 s, 0.53 s, 0.55 s | later, on six cores; 166 of them lost their first seconds |

In each, every acknowledged event was in its report, and every verdict was right.

## Open

- Jobs that all grow after their admission can still fill the cluster, since small jobs do not shed and no job is put out.
- The first jobs of a crowd are counted at one and a half times the usual cost. So about half of those that fit wait until the first have been measured, and lose 10 to 25 s of events. [A full fleet](a-full-fleet.md) has since halved that.
- A place is held for five minutes at most. A job that stays away for longer is a new job.
