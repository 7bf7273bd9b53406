# 2117: a rotation or an upgrade beside a dead peer

**Found by** a model tester, with `rotation_beside_a_dead_member.py` and `upgrade_under_load.py` in [second-look.tar.gz](../unlanded/second-look.tar.gz).

## The rotation

**How it showed.** A member was dead through `--rotate all`. When it returned, the other two lost their quorum for 11 to 14 s.

**Cause.** A member showed its new certificate if any other refused its old one. The newcomer did, so both survivors showed certificates that their own etcd did not yet trust, and the first to restart was refused by the second.

**Fix.** A member keeps its old certificate while any other takes that and not the new one. That one rule replaces two. By itself it left no report over 6 s late, which is what the job's last one takes, and the member was back after 36 s, where it had taken 44 to 50 s.

A replacement's `admin remove` still failed, as the survivors waited 30 s for a turn to restart. With under five members no turn can come while one is shut out, so they now wait 3 s. The member was then back after 5 s, and the replacement took 8 s and left the cluster Healthy. The latest report took 7 s. Each was run once.

Of three members, a survivor must still restart its etcd while the third cannot vote, as etcd reads its authorities only at its start. That stops the ledger for a moment.

**Tests.** `RenewalSteps.AMemberThatMissedARotationDoesNotPartTheOthers` and `Renewals.AMemberWaitsLongForItsTurn*`. The old test had asserted the bug.

## The upgrade

**How it showed.** With one dead peer of 0.6.0, each job lost two seconds of events that were not yet acknowledged.

**Cause.** That peer might only be paused, with a seal on its way that ignores enrolments. So holders took nothing for the old spans until it was removed, and the grace ran out.

| option | why not, or why |
|---|---|
| Stop the grace meanwhile | Reports would wait for the operator. |
| A sentence in the upgrade's steps | It was there, and is no fix. |
| **Write the job's record once** | Chosen. Every seal of 0.6.0 compares against that record, and such a peer's mirror refuses all from the new format on. So none of its seals can commit after any later write. |

The sealer makes that write only while an old peer may be running. In the tester's script, no job then had a partial report or a refused event.

**Tests.** `Restarts.AnUpgradeBesideADeadPeerLeavesNoReportPartial`, and `ABootTakesNothingWhileAPeerOfAnEarlierFormatMayBeSealing`, which now holds that write up.

**Cost.** One write to the ledger for each running job, at an upgrade.
