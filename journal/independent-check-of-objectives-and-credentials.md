# An independent check of `complete`, credentials, default names and objectives

A model that wrote none of this code listed what the manual promises, and then tried it on real processes, at f54312b3 unless a section says otherwise. Each source wrote down what it recorded and what was acknowledged, for every window and worker, and the reports were compared with that.
The three cores were shared with other work. Four first attempts overloaded them and proved nothing, so no delay below is a measurement of the product.

## `complete`

Fifty stories ran for 140 s each. Every process had a process namespace of its own, as in a container, so no exit could be proved. Eight stories ran for declared and elastic jobs, and nine for coordinated ones, each with and without a `run`.

| story | result |
|---|---|
| A successor that sends messages is cut off, after a close or a relaunch of all | Partial throughout. |
| All are cut off, another launch passes, and some return | The rest stay listed. |
| A double ends first, the older process fails, and its successor is cut off | A declared job lists it for good. An elastic job lists it for 60 windows, which is the stated limit of 1301. |
| Seven crashes and relaunches in other containers | Complete again a minute after the last. |
| A coordinator and its executors are killed, and relaunched with the same blocks, other blocks or a new `run` | Complete again after about 62 windows. With one executor cut off, it stays listed. |
| A new coordinator adopts executors that are cut off, or vouches while it is cut off itself | They stay listed. |
| One process is cut off and the others restart together, or all are cut off and one is replaced | It stays listed, **unless the job is elastic and has no `run`** (1404). Reports are then complete after a minute. The manual's rule says so, but it is a form of 1302. |

No report stayed partial for good with nothing missing. A cut-off successor that only takes part in collectives drew `slow_network` as a lead, never confirmed, whether its predecessor had closed, failed or been killed. An elastic job's report has no `had_ended` then, so the manual now says that only of declared jobs.

### The refused events of an upgrade

They are not lost silently. A restart of all three peers with SIGTERM refused 1.1 to 1.9 s of each source's events, with the same peers' protocol and with another. In the two runs whose counts I compared, exactly those two windows were partial in each of three jobs. The shared script now counts 2 partial reports of 147.

So the goal that an upgrade leaves no report partial is missed (1405). Spans name a peer's boot up to 2 s ahead, and a new boot takes nothing for them. A peer that is told to stop could stop planning, and serve until the planned windows have been delivered. That was not built. Keeping the boot through an orderly restart looks unsafe, because a backup would carry the same mark.

### The checks that were changed

| check | finding |
|---|---|
| A silent process need not be listed in the report that announces its leaving | It is as strict as its reason. |
| A launch is anew once a coordinator speaks | **Looser than the manual.** `may_coordinate` takes any coordinator, also an old one or one that adopts the members. A goodbye that may be under way also excuses a member that outlasted the newcomer's start. |
| A process that left may be listed again | It takes the return of any process of the launch, and not only of one that was outlived with it. That excuses only a needless listing. |
| A stopped block's workers need not be marked `terminated` | **Looser than its description.** `may_have_exited` has no bound in time, so an exit long after the report excuses it. It concerns only the mark. |
| The simulated operator dismisses shared and reused blocks | The manual allows it. It has the same unbounded test. |
| Tests accept exit status 1 from `holdup synth` | Sound: only a lost pace gives 1, and errors give 2. The same commit gave three tests more cores, and changed no assertion. |

## Credentials

Three peers and four processes of two jobs each had their own directory, and files arrived one at a time in random order. The jobs recorded about 190,000 events a second.

| story | result |
|---|---|
| `--rotate all` through links that are swapped as Kubernetes does, a peer on a new host, five minutes for the old connections to be closed, and a rolling restart | No partial report and no page. |
| The same rotation of credentials that 0.5.0 made, saved with Windows line ends and tokens with byte-order marks, after the fixes below | No partial report and no page. |
| A peer is down through all three steps, returns with its old files, and gets the new ones | Healthy 4 s later, with no partial report. Reports wait while the other two restart their etcd members. |
| All files are replaced in one step | No partial report. The ledger was down for a while, and one member's etcd failed to start. |
| The same broken key reaches every peer, and each is cut off in turn | **The ledger stopped until the files were mended** (1400), while `status` said that the earlier credentials were in use. |
| An expired certificate, or one for another host | It replaced the good one (1401). |

etcd reads its certificate at each handshake, and was given the user's paths. It now gets the peer's last usable reading. Copies in the peer's directory would have put the key into every backup, and needed room on a full disk, so they are files in memory.

## Default names

| story | result |
|---|---|
| Two real Dask clusters, and one's scheduler is killed and relaunched | Each keeps its name. |
| Two real Spark applications are killed, and the second is relaunched | It keeps `etl~2`. |
| Two real Flink jobs, through a cancellation, a resubmission and the loss of a TaskManager | Each keeps its name. |
| Thirty launches of one program at once | Each name that I read had one launch and only complete reports. |
| Seven pairs of launches, of which one or both begin during an outage of all peers | Each has its own name, and one that was running keeps the plain one. |
| A launch that lives for a second beside another | It is recorded. |
| `~` in `why`, `incidents`, `reports`, `profile`, `objectives`, `dismiss`, `export`, `compare`, `accept` and the HTTP API | It works, also as `%7E`. |
| A launch is paused or cut off for 3 s as an unrelated one starts | **It is displaced for good, and a process that joins it later gets a third name** (1402). |
| A process of a crashed launch outlives the relaunch's start by 3 s | **The relaunch is renamed, and the old name stays silent** (1403). |
| Two programs are given the same `run` | They are one launch, as the manual says, and the second is refused. |

1402 is open because the simple cure has a commoner cost. If a silent launch kept its name from other programs, a job that is killed and deployed to a new directory would be renamed each time. The displaced launch should rather claim a name again, which the library cannot yet do in mid-life.

The page was not tried with such names.

## Objectives, labels and suspects

Eighteen jobs ran through relaunches, a wiped peer and a crash of all peers.

- A breach paged after its `for`, with the right kind and host. The page and the command's objectives outlasted both faults, and a relaunch.
- A crash and a silent end paged. A clean end during a breach ended the page, and `none` went back to measured harm.
- Quotes, newlines, escape codes, invalid UTF-8, repeated names and 100 KB of text left `/metrics` readable and the terminal clean. The command refused each bad value.
- All 1,188 reports replayed byte for byte, from bundles and from traces.
- A relaunch that is still in breach begins `for` again, so its page ends and comes back.
- In the window that a crash of all peers costs, the first suspect is a healthy process that "has sent no events", even in a job with a straggler.
