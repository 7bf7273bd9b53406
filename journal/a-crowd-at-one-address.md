# A crowd at one address

**Problem.** 15,000 jobs were given the same three peers, and 12,000 did not fit. Those peers lost their ledgers (1560). On one machine, 700 refused jobs took a restarted peer's 335 connections, and it was never ready again (1841).

## The chain

1. A refused job kept three connections, and a peer gave connections to whoever came first.
2. Any reply but a clear refusal, such as "cell 4 is slow to answer", put a job back to ten hellos a second. So did silence. Peers that were slow for a moment therefore got thirty times the load, and stayed slow.
3. Connections that were still shaking hands could take all the room, and peers' handshakes queued behind the jobs'.
4. Each peer copied the list of refused jobs for its readers ten times a second, on the event loop. A profile showed that, after I had mended the rest.

## What was built

| change | what it bounds | with the library of 0.6 too |
|---|---|---|
| A connection has a claim for 10 s after a `Put`, or after a `Locate` has found that its job has a place. Any other is a guest, and the longest idle guest makes way for a newcomer. | What refused jobs and those of other cells can keep out. | yes |
| Guests' requests get a quarter of the sources' pool. | Their memory. | yes |
| Hosts that peers have used get the last twentieth of the connections, and their own queue of handshakes. | A peer's wait behind jobs, unless they share its host. | yes |
| A job that says that it was refused is told so again whenever nothing can be decided. | The load on peers that are slow or not ready. | yes |
| The peer that admits gives each waiting job a turn, so that the crowd asks 125 times a second for each core, from 100 to 500. A refused job counts once for each process. The other peers answer those that ask out of turn. | The crowd's requests, up to 8,000 askers on small peers and 40,000 on large ones. | only the forwarded ones |
| A job begins with one connection and keeps only that while it waits. A redirected job hangs up on the seeds. | Handshakes and connections, to a third. | no |
| A job that has never been let in pauses for a sixth of the time that it has got no further, up to 2 s. | The load on peers that do not answer. | no |
| Admission stops once the jobs' processes take four fifths of the connections that jobs may have. | Admitted jobs locking each other out. | yes |

## Options

| option | why not |
|---|---|
| Turn guests away at the greeting | A library of 0.6 then tries each peer every 3 s, where one that is served and hung up on returns every 5 s. It would also never be listed as refused. |
| Take any job that has stored nothing for 2 s for a guest | It was the first version. An admitted job that only asks a peer for the time is then hung up on, and a crowd holds its connections for 2 s each. |
| Make a connection a guest from its greeting | Under a flood each would be closed before its first request could show a claim. |
| Redirect an old library to one peer | It would stay there for good when that peer died. |
| Pace or drop handshakes while reports are late | Who calls shows only afterwards, so admitted jobs and peers on the same hosts would wait as long. |
| Each seed hands out turns | A job's sources ask different seeds, so one would be admitted many seconds before the others, which would be listed as silent. For the same reason no job is admitted out of its turn. |
| Close the oldest unfinished handshake when full | It is the one that is about to be served, so under a flood none would finish. |
| A port for peers alone | It changes every deployment. |

## Wrong guesses

**I first mended only the refused jobs.** In a rehearsal with 6,000 jobs, with a fifth of a core for each peer, only 594 ever heard a refusal. The others got no answer, and kept asking at full pace. The growing pause came from that run.

**Turns broke two assumptions** (1622). A job used to be refused only after six seconds, so one with a shorter backlog was taken to have kept it. And a slow cell's refusal that came after another cell had admitted the job would have silenced the job until its turn. A source now also asks, early in a long wait, whether another has got the job a place.

**The crowd drifted to the peer that decides.** A job left a peer that said "the peer that admits jobs is slow to answer", and stayed with one that refused it. So the slowest peer ended with 1,518 connections, against 461 and 370. That answer now has a short turn, which keeps the job where it is.

## Figures

These are single runs, on a machine that compilers filled.

| run | 0.6.0 | now |
|---|---|---|
| A rolling restart beside 700 refused jobs with the library of 0.6, and 335 connections | 245 listed as refused; a peer was not ready in 60 s | all 698 listed; all 30 admitted jobs watched, and no page |
| 2,000 jobs begin in 20 s, beside 30 on peers with a quarter of a core and TLS | 48 and 62 s late, in the tester's runs | 18 s late, and steady. Before the last three changes, 42 s, and 33 s with the library of 0.6 |

**The second still fails.** The 32 assured jobs took 0.21 of each peer's 0.25 core, and the handshakes about as much as was left. A peer that is behind then spends its spare time polling, so it catches up by only a second or two a minute. With 100 jobs in place of 2,000, reports were 1.3 s old, but a first backlog of 8 s took 20 s to clear.

## The event loop's limit

Admission let a peer's event loop reach 80% of a core after a loss, like the cores. On machines, reports fell behind sooner (1621). These are hundredths of a core, by `perf` on one of three peers with 220 mixed jobs and TLS, in one run.

| | loop | analysis | disk | pinning thread |
|---|---|---|---|---|
| all three peers | 14 | 19 | 3 | 0 |
| one lost | 22 | 33 | 4 | 0 |
| and a flood, and an incident in a fifth of the jobs | 37 | 34 | 17 | 8 |

So the loop is 37% of a peer's CPU. At that share, the machines' loops fell behind from about 50 to 60% of a core. The loop's CPU time leaves out its waits for a core, and the pins.

| option | why not |
|---|---|
| More seals at once | 64 places at 0.13 s each carry 490 a second, where 315 were needed. |
| Count the loop's waits too | It is the better measure, but on a machine that others fill it would refuse all but 32 jobs. |
| Hold pins back while reports are late | Their events may be retired meanwhile, and cannot be replaced. |
| **A limit of 60%** | Chosen. It should cost such cells about a fifth of their jobs. |

With that limit, a full cell that lost a peer still fell 26 s behind, and went on admitting, from 473 jobs to 658. [A lost peer now gives no room](admission.md#no-exception-may-raise-the-room), but that run has not been repeated.
