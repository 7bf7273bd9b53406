# The ledger stops for seconds (47, 56)

**Found** in the journal: one fault in 284 of the ledger's benchmark had stopped writes for 15 s, and two other stops were suspected.

## A recovery started a pair with no quorum

**How it showed.** A test has the voters refuse to promote a learner, lets one follower fall behind, and restarts all three. The ledger came back after 43 s, in the fourth round.

**Cause.** A learner's log must count from before it asks for its vote, since the request may succeed unheard. Such a log ranked as any other. It is often as late as the
leader's, so the first three rounds started the learner with one voter, where both voters were needed. Each round is given 12 s or more.

**Fix.** A file marks the log until the member knows that it was promoted. The mark only orders the safe pairs: each still includes a latest log. An older peer ignores the file and
the new field of its reply, and plans as before.

**Tests.** `Supervision.TheFirstRoundStartsAQuorumThoughALearnerWasAboutToBePromoted` took 47 s and failed; it now takes 5.
`Recovery.NoTwoStartedMembersCanElectWithoutTheLatestLog` draws every placing of the marks.

**Cost.** Three more syncs when a member rejoins.

**A learner that is ahead of both voters** was left at first, as it seemed that an operator could give it up. A new tester of the core cut the power of both voters at a promotion. The leader had sent an entry before syncing it,
so the learner was in every safe pair, and none could elect. Giving up the learner did nothing. Giving up the voters, as `status` advised, erased their sound logs for one that could not lead.

After both pairs have failed, the voters now start without it, if each has all that the learner knows to be committed. That is unsafe only if the learner had just been promoted and a voter's disk came back
short by the last few milliseconds. Reading the promotion from the log would not tell that case apart either. No usable log is erased for a learner's, and one that is given up counts as empty.
The tests are `Supervision.RecoversThoughALearnerIsAheadOfBothVoters` and two of `Recovery.*`. Such a recovery takes about 25 s.
We did not show that the benchmark's one stop had this cause.

## Removing a member that cannot be reached

At first it did not reproduce: `cut_off_member_removed` and `paused_member_removed` remove a follower as soon as that is allowed, under 3.6M events a second with TLS, and the worst reports took 1.0 and 1.2 s.
We guessed that after the 10 s of silence that a removal needs, etcd's connections to the member had timed out. The last check showed that guess to be wrong: in two runs of two, the worst reports took 5.7 and 3.9 s, against a limit of 3.

**Cause,** from the members' logs. To apply the removal, etcd's leader waits for its writer to that member to stop. The writer blocks only once the socket's buffer is full, which may be at any time after the cut, and then needs
5 s to time out and, it seems, up to 5 s more to close. The ledger stands still meanwhile. Nothing is lost. `cut_off_member_removed_from_a_busy_ledger` fills the buffer 8 s into the cut.

**What was considered.** None of these was built.

- A longer wait only moves the span in which the buffer must not fill. Under steady load 30 s would probably miss it, but every removal of a dead member would take that long.
- Moving the leadership first does not help: the old leader stops all the same, and the quorum of two needs it.
- Restarting the leader's member first closes the connection, but stops the ledger at every removal, with no member to spare.
- etcd has no setting for that timeout.

**Fix.** The kernel has one. etcd writes to a member on connections that it has accepted, and those inherit `TCP_USER_TIMEOUT` from the listening socket. The peer is etcd's parent, so it may borrow that
socket with `pidfd_getfd`, and it sets 4 s. Every connection carries a heartbeat each 1.7 s, so none outlives a cut by 6 s, and a removal needs 10 s of silence.
Side by side, `cut_off_member_removed_from_a_busy_ledger` had reports 5.4 s late without the fix, and passed its limit of 3 s with it.

A paused member's kernel still acknowledges, so its connection ends only 4 s after its buffer has filled. A removal within those 4 s still waits for the rest of them.
A relay inside the peer would need no system call that containers may refuse, but it would put a busy loop between the members' heartbeats.

## A leader on a slow or lossy link

It did not reproduce, and nothing was changed for it. `slow_network` and `lossy_network` each passed their limit of 3 s five times: once alone (0.6 and 0.5 s), and with four seeds at once
on three cores of a machine whose load average was near 300. That is too few runs to rule out the one miss in 32 that was seen before.
With a member down, a slow leader is still left alone: that is a second failure, and the quorum needs it.
