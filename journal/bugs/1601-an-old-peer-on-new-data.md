# 1601: a peer of the last release ran on an upgraded directory

**Found by** a check of a release that did not land, and true again of 0.6.0 beside 0.7.

**Cause.** An old peer refuses a directory by the version in the names of its segment logs. Their layout had not changed, so nobody had raised it. 0.6.0 would start etcd and rewrite its roster before it refused the ledger's format.

| option | why, or why not |
|---|---|
| Raise the format of `identity` | It is read even sooner, but it is written only once a peer has joined a ledger, and a damaged one is ignored. |
| A mark of version 3 beside logs of version 2 | It spares the renames, but needs a second rule for which versions a build refuses. |
| **Raise the logs' version** | Chosen. It is the rule that 0.5 used against its own predecessors. |

**Test.** `test_stored_releases.py` checks that each stored release's directory has a later version once it has been opened, so the next release cannot forget.

**Cost.** Each log is renamed once.
