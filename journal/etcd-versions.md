# etcd's versions, and leaving the quorum alone

## Refusals read as success

The client took a reply for a refusal if it had an `error` field. The gateway of Debian 13's 3.5.16, and of 3.6, sends only `code` and
`message`. So a refused read counted as a confirmed quorum, a refused change of membership as done, and a refused page as a snapshot's last.
No test noticed, as all ran on 3.4.23. On 3.5.16 the old client returned normally from removing a member that does not exist.

It now goes by the HTTP status. Two more checks do not depend on how a gateway words things: a read must carry a revision, and a snapshot
must have as many keys as its first page counted.

## Which versions

| read in etcd's source or changelogs | what follows |
|---|---|
| Requests that write nothing pass a full quota from 3.4.20 and 3.5.7. | Older ones are refused at start. Plain deletes would get through, but cannot carry the janitor's conditions. |
| `--peer-skip-client-san-verification` comes in 3.6, and 3.7 drops its `experimental-` form. | The flag is chosen by version. |
| 3.7 says that `--max-snapshots` goes in 3.8. | It is left out from there. |
| A joining member exits if the cluster's minor version is above its own (`isCompatibleWithVers`). | It is compared before rejoining, and before a peer is given a membership. |

The second run of the tests uses Debian 13's package, unpacked and not installed. The conda-forge builds within reach ended at 3.4.16, and Debian has no
3.6, so 3.6 and 3.7 are known only from their source and from a scripted gateway.

One race is left. A member that rejoins is out of etcd's list for some milliseconds. If the other two are newer and etcd reviews its version just then, as it does
every few seconds, the ledger moves on without that member. It then says what to install.

## Two empty members at once

After an operator gave up two logs, both members joined the survivor together. On 3.5.16 that failed in 2 runs of 8. A joiner there asks each member whether a downgrade is under
way, and a joiner's own port is open but silent until it has joined, so the two waited for each other past the end of the round. Now one joins, and the other follows as a
learner: 20 runs of 20 passed, and 8 of 8 on 3.4.23. The survivor cannot answer that question without a quorum either, so 3.5 still takes about 6 s longer.

## Pausing a leader that the quorum needs

A slow leader was paused so that the others would elect. With the third member dead they cannot, and the pause was simply an outage, in the middle of
a failure. A test that slows the one follower showed it within 4 s, with the third's peer dead, and also with only its etcd hung.

| option | why not, or why |
|---|---|
| Never pause | Reports were 12.3 s late behind a throttled leader (ledger.md). |
| Ask both followers first | The question crosses the very link that is slow, and the answer misses its time-out. |
| The leader's own view of its links | Both look bad in just the case that needs the pause. |
| The followers say, in the pulses that they send anyway, whether they and the third both run and reach each other | Chosen. One message in the last second is enough. Silence is a no, and a denial also ends a pause. |

"Runs" means that etcd answered in the last 0.5 s. A status call stands in for the usual read when that is slow, since it needs no quorum.

The same rule now covers the other things that a peer does to its member. Handing over drops writes, and gains nothing when both disks are needed for each.
All three members used to defragment at the same moment; each now announces it and gives way. A voter that lags is restarted only if both others are in a quorum.

The worst report in `slow_network`, in s, against its limit of 3, on four cores of a machine with a load average of 60 to 90:

| | before | after |
|---|---|---|
| two runs at once, side by side | 4.4, 1.5, 2.2 | 2.9, 2.9, 3.0 |
| two at once, other runs | | 3.5, 2.3, 0.9, 1.1 |
| four at once | 2.0, 2.1, 3.0, 3.1, 3.7, 4.1, 4.6, 6.6 | 2.0, 2.1, 3.4, 3.5, 4.0, 4.5, 8.8, 9.5 |

Both miss the limit on such a machine, and these runs cannot tell them apart, though the two worst are after. The guess was that pulses no longer got through the
throttled link. The logs did not bear that out, as the slow runs did pause. But four pauses in eight runs were ended early by a follower that was
merely starved. That errs on the safe side, and was left.
