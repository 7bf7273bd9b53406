The work that this entry describes is not in the product.

# Zones

With twelve peers, killing two neighbours in address order stopped all reports until they came back: each slice's second and third holders were neighbours.
A rack holds just such peers.

## Placement

| option | why not, or why |
|---|---|
| Zones in the span, and a new formula for holders | Jobs may keep the library of 0.3.0 for years, and would send to the wrong peers. |
| Three peers in each span, rotating from span to span | It needs no new formula, but three peers then carry a whole second's traffic. |
| The same formula, with the seats ordered so that it picks three zones | Chosen. Nothing on the wire changes, and the source needs no rule about which two copies count. |

For an odd number of seats, the formula takes three neighbours on the ring that steps by half of them. So the planner builds a ring of odd length with no
zone twice in any three, seating peers again where it must: 15 seats for three zones of four. Who is seated twice varies from span to span, and
over 1,200 spans equal peers' loads are within 5%. A test tries all shapes of up to five zones of six peers.

Two zones cannot be safe, as one has two of the three members. Requiring a copy in each would also have made a single peer's failure stop a slice.
So there they only place the first two holders.

## While a zone is down

Seating three live peers in the two zones left would survive one more peer's failure. But two copies in one zone could then acknowledge, and a zone that had only
missed a ping would silently cost the promise. So a dead peer keeps the third seat, as in a cluster of three.

## What the tests found

- One seed in 1,000 planned a new cluster's first span when only three peers of one zone had registered, and then lost that zone. The first span now waits up to 3 s for a third zone.
- Reading found that a second copy is also made at the seal, by repair, by a drain and for pins, and that reports leave the ledger once two peers have them. All count zones now.
- One seed in 1,500 gave up two zones of three, and reports never resumed, because the dead still counted as zones. A peer that is given up no longer does, until it returns.
- With a third zone added, `status` said Healthy while a membership was moving: the roster had changed, and the heir's last ping still said ready. Losing
  the zone then stopped the ledger. A new member now counts as not ready until it has been seen to vote.
