# Zones, and two failures at once

With twelve peers, killing two neighbours in address order stopped all reports until they came back, because each slice's second and third holders were neighbours.
A rack holds just such peers. An enumeration found that 30 of the 66 pairs shared a slice, and gave these quorums:

| acknowledge and fence with | ledger members | a zone is lost | any two peers are lost |
|---|---|---|---|
| 2 of 3, in two zones | 3 | loses events | loses events |
| 2 of 3, in three zones | 3 | goes on | loses events |
| 3 of 5, placed 2+2+1 | 3 | goes on | the ledger stops |
| 3 of 5, placed 2+2+1 | 5 | goes on | goes on |

## Placement

| option | why not, or why |
|---|---|
| Keep the formula, and order the seats so that it picks three zones | An earlier attempt did this for the sake of old libraries. It needed a search for a ring, with 15 seats for three zones of four, and could give neither five holders nor fixed ones. Old libraries are now refused anyway. |
| Three peers in each span, rotating from span to span | Three peers then carry a whole second's traffic. |
| Zones in the span, and a new formula | Every later change of policy would need new libraries. |
| **List the sets of holders in the span** | Chosen. Sources know nothing of zones, and the same tables serve groups and ranges. A span with no table keeps the old formula, so stored ones open unchanged. |

Sets that are to keep their holders could be carried over from the previous span, which moves the fewest. But a restarted peer would then get other groups than it had.
So they come from rendezvous hashing with bounded loads over all peers that are to stay, and the dead are struck out afterwards. That needs no state.
It bounds the busiest peer and not the idlest: of 60 groups on twelve peers in three zones, each peer is first in 5, and holds from 7 to 11.

## While a zone is down

Seating three live peers in the two zones left would survive one more peer's failure. But two copies in one zone could then acknowledge, and a zone that had only
missed a ping would silently cost the promise. So a dead peer keeps the last seat, as in a cluster of three.

Two zones cannot be safe, as one has two of the three members. Requiring a copy in each would also make a single peer's failure stop a slice.

The earlier attempt had found four traps, which were avoided from the start this time:

- A new cluster's first span was planned when only one zone's peers had enrolled. It now waits up to 3 s for the zones and peers that it needs.
- Second copies are also made at the seal, by repair, by drains and for pins, and reports leave the ledger once two peers have them. One class now counts them all.
- Two zones of three were given up, and still counted. A peer that is given up no longer does, until it returns.
- `status` said Healthy while a membership was moving, as the heir's last ping still said ready. Peers now say whether they vote.

One more came from reading. A repair pass stayed valid while peers were only added, but adding a third zone changes what counts as two copies. The rule of counting is now part of a disk's identity.

## Five members

The recovery's rule for three, never to start two members whose logs are behind, is a case of a general one: never start a quorum of them. The plans for three are unchanged.

The hard part was elsewhere. etcd takes one learner at a time, and a joiner must name exactly the present seats. Two members that restart together therefore take turns, and a
learner whose peer has died loses its seat, or it would keep the other out for good.

Going on from one log of five passed with etcd 3.4, and never finished with 3.5. There a joiner waits 6 s for each member that runs without a quorum, so the second joiner needed 12 s, and its round was
cut short. Joiners now start 8 s apart, and the round waits as much longer.

While the ledger grows, its roster has five members and etcd has three voters. A recovery in those seconds would start all three, which is unsafe only if one of them has also been given an old disk.
Growing through a roster of four has the same gap. The manual says not to restore a backup then.

The tolerance is the highest that any peer asks for. With the lowest, one peer started without the option would weaken the cluster in silence.

## Measurements

All are from one machine with other work on it.

| lost, by freezing the peers and their members | worst time from a close to its report, in five onsets: median, worst |
|---|---|
| a zone of three, on six peers | 0.38 s, 1.07 s |
| two peers of five | 0.63 s, 1.77 s |

| `bench/answers/run.py`, 21 onsets, always with the ledger's leader | answer: median, 95th percentile, worst | final report |
|---|---|---|
| a zone, at first | 2.00, 2.63, 3.45 s | 2.05, 2.44, 2.54 s |
| two of five, at first | 2.18, 4.32, 4.76 s | 2.18, 3.13, 3.40 s |
| a zone | 1.95, 2.36, 2.43 s | 1.98, 2.43, 2.43 s |
| two of five | 2.01, 2.50, 2.55 s | 2.02, 2.52, 2.57 s |

The first misses were not the cluster's. `holdup why` had begun on a peer that then froze, and waited 3 s for it. It was made to ask another after 0.7 s, and has since learnt to race them.
The last two rows are from after the first change, with other seeds and on other cores.

## What the tests found

- About 3,000 seeds of `simulate --placed`, on several builds, broke no promise. That is weaker than it sounds: with two votes of five sealing a slice, or two copies acknowledging a segment,
  a minute of seeds noticed nothing, because the poll usually waits for a quorum before the fence does. Scripted tests now catch both.
- Of about 490 upkeep seeds, two failed through the test. It counted a zone whose last peer was draining, and it waited for a moment at which another, running job had no unreported segment.
- One failed rightly. A walker of a split job whose disk hung during a pull did not show as slow, so reports stopped for as long.
