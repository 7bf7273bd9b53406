# A restore has an identity

**Problem.** [The command](restoring.md) marked directories, but the cluster had no notion of *which* restore it was in. Everything was ordered by etcd's revisions, which a restore takes back. So an old roster outranked the new one (1831), an old word counted as a new one (1830), and each member began the restore anew (1836).

## The identity

| option | outcome |
|---|---|
| A counter in the roster | Restoring one backup twice gives the same number, and a copy that the members have not heard of may have a higher one. |
| Delete `roster` in `holdup restore` | It healed one case by hand. But a peer that was left running still has the later roster, and with two members moved that roster is the only one whose peers exist. |
| **The clock, or one more than any known** | Chosen. If a clock is wrong, the quorum hears of a higher rank than its own, and begins another restore above that. |

A peer's word names a hash of the key `restored` and its revision. Entering a peer rewrites the key, so no earlier word can end the wait. The end first compared against `plan` instead. A test with a slow commit showed that it could then starve, since each span rewrites that key.

## Starting one log with other members

| option | outcome |
|---|---|
| Go on with the members that the log names | A removed machine's address may be gone, and the operator would have to run a peer there. |
| A stand-in etcd under the missing member's id | Not built. The leader sends snapshots to the advertised address. |
| Found a new etcd, and copy the keys | The ledger's id is etcd's, and every directory is bound to it. |
| **`--force-new-cluster`, and the usual rejoin** | Chosen. It replaces enlisting, with its rotations and its waits of 8 s, for `give-up` too. |

That flag drops the entries after the log's commit index, which etcd syncs late, while its database may have applied them. So the peer first appends a record that commits the whole log, as an election would have. Learners in the log made the flag panic in etcd 3.4.13, and the fix was taken into 3.4 in 2020 (etcd's pull request 12299). A learner in a snapshot keeps its seat (its issue 20893), and the next member to rejoin removes it.

A lone member is a quorum, so it serves nobody until a majority of the roster votes. The members that wait keep a mark until then, so a power cut meanwhile needs no second order.

## A peer that the ledger has never heard of

| option | outcome |
|---|---|
| Tell `holdup restore` which peers to await | An operator who forgets a peer forgets it there too. |
| Wait a while for strangers | One more guess, as before. |
| Publish no window from before the restore | The copies' acknowledged events need their reports, and the chains would still fork. |
| **Ask whoever knows: other copies, and running jobs** | Chosen. The names become ordinary records, so `status`, `give-up` and `remove` need no new case. |

## Old disks without the command

A running job or peer repeats the last revision that it saw. The first snapshot of a boot is linearizable, so a word that was heard before it was asked for, and is later than it, proves that writes were lost. Checking words at any time was rejected: it needs a read of etcd for each, the ledger soon passes the old revision anyway, and any job could then stop all reports at will.

## Random restores

`campaign_restore.py` images running peers in turn, with restarts, wiped disks, replacements and short jobs between the images, and restores them under running jobs. Three runs with three, four and five peers made 47 restores on three shared cores, and compared 228,000 served reports with the copies'. Each was Healthy after 3 to 15 s, which includes the script's own wait of 10 s before it gives up a peer that had left. No report was lost, revised or falsely complete.

All three runs ended by saying that two jobs did not go on, in the same second. That was the script: its jobs exit after 800 s.

Two runs with six peers followed, once the roster was carried too: nine restores with `--tolerate 2`, and seven of a fleet. They lost and revised nothing either. In the fleet, a short job paged for 7 s, some 20 s after a restore. It was not traced. Probably it ran in the last copy and ended in the lost time, so that its goodbye was lost and it read as a crash.
