# A peer deletes only what the ledger has retired

**Problem.** Each peer evicted its oldest log when it needed room, and two background walks, handover and rescue, tried to copy events away before that happened. They raced against eviction, and each
fix added a case: heirs, wards, doomed windows, evictions out of turn. Three of 20,000 seeds still lost the last copy of a window (`41009408`, `41013092`, `41016108`). A small peer that restarted during an export
left single copies under Healthy. The census of the simulation needed its own model of each peer's eviction, and excused what that model could not place. Two seconds of read errors on all peers erased 39 of 41 reports.

**Decision.** Deletion needs permission. The ledger holds a floor for each stream, and a store deletes only below it. Nothing races, because a peer that cannot get permission fills up and turns sources away.
The census now has one rule with no exceptions: what the ledger has not retired is on two disks at each Healthy, and never leaves a disk. [The manual](../src/replication/README.md) has the rules.

## Who may raise the floor

| option | outcome |
|---|---|
| Each peer sends its wished floors in its pings, and a leader commits the second highest | Rejected on paper. Two full peers can wish for different streams, and then neither is granted. It also puts a map in every ping. |
| **A full peer commits its own wish, if another is short of room too** | Chosen. Pings carry two numbers and a flag, and there is no leader. |
| The same, with no regard to size | In a steady cluster the large peers are always nearly full, so they would second a peer with a wrong budget. A peer under 4/5 of the others' median room may therefore not raise. |
| "Small" means that two peers have more room | Rejected on paper. With two large peers among twelve, the other ten would shed everything onto those two. |

A seconder needs only 70%, against the asker's 80%. Equal peers fill a log apart, and with one mark for both, the fuller one would reach 7/8 and shed for no reason.

## What a peer with less room does

The proposal was that it declines segments, that spans give it fewer slices, and that past a reserve the ledger retires its own copy of what a live peer also holds. Only the last part was built, as *shedding*.
It is needed in any case: a lowered budget or a filling disk must free space that is already used. Once it exists, the other two only save traffic. With three peers every peer is a holder of every slice, so weights
would change only the order, and spans do not list holders yet. The price is that a small peer's share is copied once more, as it was under handover.

Shedding is not handover under another name. It is the walk of a drain, over the peer's own oldest windows, and nothing is deleted until it has finished. Its one subtle step is the first: the peer says that its copies
do not count before it lists the others'. Without that step seed 8 ends with one copy.

The first version waited up to 10 s for a target whose disk hung, while its own store filled. Reports then stalled for 7 s (seed 474). A shedding peer now passes over slow disks, settles for one copy, and counts that as a lost disk, so that repair follows.

## Floors for each job, in logs that all jobs share

A log is freed only when all of it is retired, so a floor for each job gains nothing by itself.

| option | outcome |
|---|---|
| A log for each job | One sync for each job and batch. Rejected on paper. |
| Strict equal shares, with compaction | Two jobs at rates of 2 to 1 would have a third of all bytes written twice, for good. |
| Compact any log that is under half live | Another peer's floor cuts this peer's logs in the middle, so events would be moved just before they were retired. |
| **Oldest first, sparing jobs under a quarter of the largest** | Chosen. Equal peers with one job move nothing, and a test holds what a flood moves under an eighth of one peer's writes. |

A wrong guess: the first version ranked jobs by what could be retired. A flood whose horizon fills the store has nothing to retire, so the modest job was the largest, and lost all of its history on real processes.
Jobs are now ranked by all that they hold, and a sixteenth of the store is withheld from the shares for small jobs' history.

Three tests had aged a small job out by running a larger one beside it. They now run the same job again.

## Leases

A lease that only holds the floor down would buy an export the room between 80% and full, which is less than the old hold gave. So a lease is an exception below the floor, and the floor may pass it.
That is safe for stale views, because a lease may begin only on what is not retired. Passing a lease retires later events in its place, so the floor first waits. With the wait ending at 7/8, an export that kept pace
in steps of three windows was passed. It ends at 92% now.

A peer cannot tell a cancelled download from one that will be continued. It need not: a client that wants the rest asks at once, so the lease lasts 2 s more. That needs no new request, and covers a client that crashes.

An export that needs over half of the store, and is read more slowly than events come, is still overtaken. Spooling it to the peer's disk would only move the limit to a disk that has no budget for it.

## Repair walks the stores, and not the reports

It used to follow each job's chain of reports back to the oldest window that any peer held. It now merges the peers' lists of their own windows. That needs no catalogue of reports, and no guess about where events end.
It also steps over the holes that earlier releases left.

## Full stores of earlier releases

They are 97% full, and the first version raised the floor to 80% at once, with no job running. That would have cost every upgraded cluster its oldest sixth. The slack is now claimed in step with what sources write after a start.

## Reports and pins

Every peer keeps all reports, so one peer's limit cannot cost the others anything, and there is no shared floor. The entry in the ledger is a fence: a peer that is cut off or displaced deletes nothing.
A pin has only two copies, so a pin that makes way stays on the disk until its copy has been made. The alternative was only to turn Degraded first, which is honest but still leaves one copy.

## Read errors

| where | what an error did | now |
|---|---|---|
| a report file, while running | deleted it and all later files | The file stays, and is read again or replaced by another peer's. |
| a job's newest report file, at the start | deleted it, and then each earlier one in turn | The peer waits, and sets the file aside only once another peer is ready. |
| a log, at the start | cut it to what could be read, which could be nothing | The log is kept, whatever the floor, and is read again. |
| a file of the index | deleted it and all later ones | They stay. |
| a pin | made it the first to go | It goes in its turn. |

The first version of the second row let the archive plan its next batch while it was blind. When the file came back, the batch looked like another history, and the peer refused the ledger (seeds 123 and 221).

## Being drained

`drained` was a flag that lagged 200 ms behind the ledger, so a peer was still drained just after an order to drain the peer that had its copies (seed 73001955). A peer now names the peers that it has counted on, and
whoever reads that checks them against the ledger. `admin remove` does so in the same transaction.

## What it costs

A store keeps about 80% of its budget, where it kept 97%, of which the oldest sixth had no promise of a second copy. Each raise is one small transaction.

Three peers on three shared cores, with `--segment-bytes=160MB` and 24 virtual workers for 45 s. The releases ran in turn, on a busy machine:

| | worst delay of a report, s | seconds of events kept | segments copied between peers | turned away | bytes moved |
|---|---|---|---|---|---|
| 5d27c27 | 0.19, 0.22, 0.13 | 33, 29, 29 | 1,992, 2,808, 240 | 0 | |
| with the floor | 0.17, 0.20, 0.15 | 23, 24, 22 | 0, 0, 0 | 0 | 0 |

So the same reach takes about a third more disk. Equal peers no longer copy anything. An idle cluster of 5d27c27 with full stores lost 2 of its 24 exportable windows in the upgrade, which made room for the missing second copies.

## How it was checked

- The first strict census failed 14 of 900 seeds. The causes were the blind archive and the hung disk above, a peer that said it was full before it had read the floor, and one mistake in the census.
  After that, 1,500, 900, 600, 1,000 and 1,200 fresh `--upkeep` seeds passed, each set on the code of its time. The last two ran on the final rules.
- `scripts/simulate-mutants` takes out 46 rules of copies and retention, and a seed or a test notices each. Four were not noticed at first. Three tests were too weak, and one was missing.
- Of the testers' 26 scripts about copies, drains, pins and exports, none shows its bug, and three prove nothing. `damage_in_forgotten_job` reads a job's reports 5 s after its end, before the last has come, and passes with 9 s.
  `one_give_up_loses_forgotten_jobs` proved nothing before either, for the same reason. `old_peer_healthy_too_early` mixes releases, which no longer run together.
