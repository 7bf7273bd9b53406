# 1670: an order that was held up undid a later one

**Found by** a fault run. An order of objectives that a cut-off peer could not confirm reached etcd once the link was back, and undid a later order that had been confirmed.

**Cause.** The order compared against nothing that a later order changes. `accept` was the same, by reading: a late one would accept whatever pace the job had by then, even a fault's.

**Fix.** An order of objectives compares against the last one, and clearing them leaves an empty value so that there is a revision. An acceptance compares against the job's record, which each seal changes. `dismiss` and the orders about peers already did so.

**Tests.** `LateObjectives.*` and `LateAcceptance.*`.

**Cost.** An acceptance is tried again if a seal comes between.
