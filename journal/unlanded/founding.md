The work that this entry describes is not in the product.

# Founding only once

Three founders were replaced, and later started again with their old settings and empty disks. They founded a second ledger within about 0.1 s, while
the members called each founder only every 1.5 s, and not at all if their own `--founders` had been brought up to date. After that both ledgers believed
their own quorum for ever. Reading showed worse: an ordinary peer of the first believed whichever quorum it had heard last, and so did a member
that was restarting.

Nothing on three empty disks tells this from a first start, so the knowledge has to come from outside.

| option | why not, or why |
|---|---|
| An order that founds the cluster, as in CockroachDB | The only way that is safe under any partition. But every documented first start would wait for ever. |
| A flag that allows founding | It stays in the configuration file, which is what the retired machines start from. |
| Credentials that may found only while they are new | A deployment a week after they were made would hang, and it does nothing without credentials. |
| Founders listen for 1 s, members call absent peers every 0.25 s, and a second ledger gives way | Chosen. It costs a first start one second. |

The ledger keeps removed peers' records, so the calls need no settings. A ledger that has never replaced a member gives way to a living one that has, and
that one's peers never believe it. What is left: while no member can reach them, the three do run a cluster of their own, and a job that names
only them gets reports that are later given up. A second ledger that has itself replaced a member does not give way.

A peer whose founders are all gone cannot find the cluster by any means, so it now says so, and `--join` takes any one present peer. Such a peer never founds.

One more fault of the kind: a ledger that had never replaced a member took its roster from the command line, so a founder restarted with other
`--founders` would have removed the real members as strays. It now uses the members that it was started with.
