# 101, 120, 122 and 123: nobody checked which peer an address led to

**Found by** the tester of the operator's tools (101, 120, 122) and the tester who followed up leads (123).

| bug | how it showed |
|---|---|
| 101 | A peer ran once as `localhost:P` in place of `127.0.0.1:P`. Both names stayed in the ledger and both answered, so a source took one disk for two copies. |
| 120 | A founder spelled its own address differently from `--founders`. The ledger had two voters, under Healthy. |
| 122 | Another machine ran for three seconds with a copied `address`. The real peer lost its seat for good, and stayed ready. |
| 123 | A peer whose host was not in the certificate was accepted, and could not receive etcd's snapshot much later. |

**Cause.** The address is a peer's identity, and whatever answered at an address was taken to be that peer.

**Fix.**
- The greeting carries the address that the caller dialled. A peer that is called by another name answers only Join and Locate, since jobs may name the cluster in any way.
  That one check covers pings, fences, listings, copies, Puts and the ledger's calls. The proposal was to compare boots in the roll, the planner, the stock and the client, one by one.
- A directory keeps its address in `identity`. It is written when the peer first joins a ledger, not when it first starts. Otherwise a misspelt first start would tie the directory to the misspelling.
- Before it touches its directory, a peer refuses to start if a founder resolves to its own place, if the certificate does not name its host, or if a peer answers at its address.
  The last is a real call, not a TCP connection, which a port-forwarding proxy would always accept.
- A peer whose seat was taken anyway, as when it was paused at the time, is not ready and says why. It does not enrol again: a seat that was left is recorded as vacant for good, so
  it would need a new boot, and two live namesakes would then evict each other for ever.

The check of the founders at first ran at every start. The next tester of the operator's tools pointed a removed founder's name at its successor, which then could not restart.
It now runs only until the directory has joined a ledger (`test_a_founders_name_may_come_to_point_at_an_established_peer`).

The same tester got round the check for a namesake. Debian maps a machine's own name to 127.0.1.1, so a replaced machine that booted again asked only itself, and then ejected its successor's member over and over.
A starting peer now also asks a ready founder whether it hears from that address, and waits up to 6 s for it to miss the last boot. A quick restart pays one round of pings for that, about 0.2 s.
The test is `test_a_machine_that_takes_its_own_name_for_loopback_does_not_displace_its_successor`.
A replaced machine that had only been frozen makes no such check as it thaws, so a peer that finds its seat taken now also stops its ledger member.
That cost a voter until someone restarted it, even if the namesake had run for a second. Pings now name the caller's boot. Once every live peer has heard no other under that address for 10 s, and calls to the address
reach this peer, it starts a new boot by itself. Being reached was not enough, as a namesake that nobody reaches still ejects its member. Older peers' pings name nobody, so beside them it waits for an operator as before.

The tester of the core found 120's two voters by another way: a founder that died between starting its member and enrolling was in no list of peers, so nobody missed it, and `admin remove` did not know it.
`status` now lists every member of the ledger, and such a one can be removed. Enrolling it on its behalf would have meant guessing which format it can read.
The test is `test_a_founder_that_never_enrolled_is_missed_and_can_be_replaced`. My first version deleted the peer's record by hand, and passed without the fix, as mirrors never expect that deletion.

The certificate is matched by etcd's rule and not OpenSSL's, which refuses `*.example`. That would have stopped clusters that work.

**Tests.** `Network.UnderAnotherNameAPeerOnlyLeadsASourceToTheCluster`, `Identities.ADirectoryDoesNotChangeItsAddress`, `Certificate.*`, and the first two tests of `tests/e2e/test_identity.py`.
`Network.ReachesAHostByName` called a peer by an alias, and now gives the peer that name.

**Cost.** A peer cannot be renamed with its data; drain it, and start it empty. A start takes up to 0.5 s longer if packets to its own address are dropped.
Older libraries do not say whom they dialled. They are exposed only while a second name is still in the ledger and another peer is down, and the cluster is then Degraded.
