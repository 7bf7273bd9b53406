# The ledger: etcd, and never trusting a member's disk

## The problem

Peers need one small linearizable store for spans, manifests and the order of reports. The promise that shapes it is
that a node may come back with an old or empty disk. Raft assumes the opposite. In an early experiment with etcd 3.4.23,
a member restarted on such a disk, with the leader down and the third member lagging, elected a leader that lacked every
recent write, in 4 of 4 runs and with no error anywhere.

## Which store

NuRaft and braft are not in Debian, and its libraft and ZooKeeper predate fixes for lost writes. etcd is packaged and has
learners, which the repair needs. With 50 ms heartbeats, 500 ms elections and pre-vote, losing its leader stopped writes
for 0.6 s if calls had deadlines, and for 6 to 7 s if they had none. A resumed leader revoked a live lease in 1 of 6
trials, so holdup uses no leases.

**JSON gateway or gRPC.** A 100 KB transaction took 2 ms over gRPC and 8 ms over JSON. The gateway stayed: a report
visible 18 ms after its commit is nothing beside a one-second window, and the 0.8 cores that the leader needs for fifty
jobs' largest reports are nothing beside those jobs' analysis. gRPC would add its libraries and a code generator to every
build. Only the gateway was built.

**One watch a member.** The gateway encodes each event again for each watcher, so 48 peers watching directly would
multiply the cost that already dominates. Member peers keep the contents and 32 MiB of changes, and answer everyone over
holdup's own wire. A snapshot is sent as pages of different revisions followed by the changes between them, so the
member keeps no state for a reader.

## Starting a member

With a quorum elsewhere the member is removed and comes back as a learner. Without one, the three logs are compared and
a pair that includes the latest is started; `recovery.hpp` has the argument. As a control, a build that simply restarted
the member was put through the stale-disk test: it lost the five latest keys in 7 of 7 runs.

What had to be added to that plan:

- **A roster.** etcd's list drops a member between its removal and its return, so after a crash there it cannot tell a
  rejoining member from a replaced one. The intended members are a key of their own, which peers also gossip and save.
- **Requests that name an id.** A single "re-admit me" request, delivered late, would remove the healthy member that
  came after it. Removal and promotion name one life of a member.
- **A learner's log does not count.** It can be the latest of the three, and no pair with it has a quorum.
- **The member that stays is told first.** Otherwise two overlapping rounds could each decide on logs that were never
  all at rest together.
- **etcd's strict reconfiguration check is off.** It refuses to add a member until all the others have been connected
  for 5 s. A stopped member's removal can commit only if the others are a quorum, which is the check that matters.
- **An operator's way out.** With one host gone for good and another restarted, waiting for all three never ends.
  `--force-new-cluster` was rejected, since it drops entries past the saved commit index, and that index lags. An empty
  member started under its old id can vote but not stand, so the survivor wins with its whole log.

## Wrong guesses

- *A promotion that has committed is durable.* A test that cut all power just after one, and damaged the leader's
  database, never recovered. etcd syncs its commit index only with a later entry, so both survivors still counted the
  damaged member as one of two voters. A member now commits an empty write before it says that it votes.
- *Any old copy of the disk will do for the test.* The first copy was taken before a rejoin, so it had a removed id and
  etcd refused it unaided: the control lost nothing. The dangerous copy is of the member's present life.
- *Start the three founders at once.* Founding took 0.3 s or 2.2 s. Each asks the others whether it already exists, and
  waits a second for each that is listening but still asking too. Started in turn, `holdup up` takes under a second.
- *A deadline on each commit is enough.* Losing the leader stopped writes for up to 1.7 s, because a second attempt
  could also be forwarded to the dead leader. Ending pending commits when the term changes made it at most 0.94 s.
- *A rejoin takes 0.3 s.* So it did in every short test. In a seven-minute run, once the log was long enough for a new
  member to get a snapshot, about half took 6.2 s. etcd's log showed its announcement of itself timing out; presumably
  the entry came back inside the snapshot, where nothing wakes the waiter. A learner that has a snapshot and is silent
  for a second is now restarted once, and the slowest rejoin in 213 faults took 1.6 s.
- *etcd does not answer.* Its refusals end in HTTP trailers, which cpp-httplib 0.11 reports as a broken connection. The
  client now judges the body alone.
- *Go's threads are why an idle member costs CPU.* With one job the leader took 0.09 cores with 32 threads, 0.07 with two
  and 0.05 with one, but one thread tripled the latency of small commits under load. It runs with two. `GOGC=50` saved
  about a fifth of its memory at no cost that showed.

## Left as it is

- etcd keeps its last 5,000 entries in memory and 3.4 has no setting for that, so its size follows the size of reports.
- A log does not show whether its member was removed or is still a learner, so a round can start a pair that has no
  quorum. The next round, 12 s later, tries another. One fault in 284 stopped writes for 15 s, probably this way.

## A leader that loses packets

With a fifth of the leader's packets lost, about one run in ten had a report more than 3 s late. We first lowered the share of slow reads at which a leader
hands over, from a half to a quarter. Twelve runs passed and we took it for fixed, but two of the next 24 failed, and it has been undone.

Logging each step on every peer showed three costs that add up in one window:

1. **The lossy peer kept its turns**, for 0.7 s each at sealing and at publishing. It was passed over only after two slow pings in a row, and two pings in three are quick.
2. **Writes stalled while the leader looked well to itself.** In etcd 3.4.23 a read needs a heartbeat's answer from either follower, and appends go on a TCP
   connection of their own (`rafthttp/peer.go`). `ss` showed TCP backing off on etcd's connections, which we cannot tune.
3. **The election came last**: 0.8 s for the leader to find itself stuck, and up to 1 s for the others to elect.

| sign of a bad leader | why not, or why |
|---|---|
| Its own reads | Most stay quick, and all are slow under overload. |
| The followers' reads | Slow under overload too. |
| The kernel's retransmission counts | Blind to load, but the few packets of an idle link take seconds to tell. Not built. |
| A shorter retransmission time-out on our own sockets | It needs Linux 6.15, and leaves etcd's as they are. Not built. |
| The three links, compared | Chosen. Each voter times its two links every 50 ms. A leader goes when one follower finds it far slower than the third, and its own link to that third lags too. |

Only a leader can hand over (`v3rpc/maintenance.go`), and it drops every write while it tries (`raft.go`). So it gets 0.3 s, and is then paused. In 32 traced runs the lead moved
exactly once in each: 27 times by hand-over, 4 by the pause, and once by a plain election. A peer is also passed over once two of its last twelve pings took over 100 ms, if most had none.

| the worst report of each run, in s, over 40 runs on four cores | median | 90th percentile | worst | over 3 s |
|---|---|---|---|---|
| nine at once: before | 2.38 | 3.47 | 3.55 | 8 |
| with the links compared | 1.87 | 2.57 | 3.38 | 1 |
| and the lossy peer passed over | 1.70 | 2.20 | 2.79 | 0 |
| four at once: before | 1.85 | 2.78 | 3.06 | 1 |
| after | 1.03 | 1.61 | 1.83 | 0 |

Eight or nine runs at once saturate four cores, and analysis alone then takes up to a second. A stall at the very onset still costs the 1.9 s of step 3, so such a machine can still miss 3 s: one of 32 further runs,
eight at once, took 3.8 s.

## Passing the lead around

Overloaded peers each found themselves slow and handed over, even with the threshold back at a half. A new leader whose reads were slow before it led now stays until they have been quick.
Three peers and a small job shared one core with busy loops for a minute, twice each:

| hand-overs and pauses | 25 loops | 60 loops |
|---|---|---|
| before | 5, 11 | 20, 20 |
| after | 3, 2 | 3, 2 |

## A forgotten job

Once the ledger forgets a job, only the peers' disks have its reports, and a peer that came back empty did not fetch them. So two disks lost in turn, each repaired before the next, left one
copy. If the job then started while that peer was away, it began a new chain and the last copy was dropped. A test shows this with one failure at a time.

Waiting for every peer before registering a job would stop all new jobs while one peer is down. Keeping a key for each forgotten job would let the ledger grow without bound. Instead, a peer
that may have missed such a job lists the others' jobs and fetches what it lacks before it is ready. A job is registered once one such peer has answered, or all peers but one.

## A leader too slow to hand over

With the leader's link throttled to 300 kbit/s behind a 0.5 s queue, reports came 12.3 s late. Its heartbeats still got
out, so nobody called an election, but no linearizable read met its deadline, so every peer saw "no quorum" and the
hand-over, which ran only inside a quorum, never started. Asking etcd to move the leadership from outside a quorum gave
5.4 s: etcd abandons a transfer that takes longer than one election time-out, and the transfer crosses the same slow
link. Stopping the member would need all three hosts if the other two then could not elect. So the peer pauses its
member for 1.8 s, which needs nothing from the slow link and loses nothing if no election follows: 1.6 s (one run each).
