# 108, 111 and 121: peers joined, founded or reshaped the wrong ledger

**Found by** the tester of the operator's tools (108, 121) and the tester who followed up leads (111, which was known as bug 1).

**108.** All three peers started once on empty directories, and founded a ledger. Put back on the right directories one at a time, each erased its real log to join that ledger,
and then dropped its reports. Gossip believed any living quorum, and a rejoin never asked which ledger it was joining.
Now `identity` names the ledger. One function, `Supervisor::settle`, stands before every read, every rejoin and every tending. Commits name their ledger too, since a peer that runs on through
such an accident has a loaded mirror and would otherwise write to the stranger. Recovery founds no ledger, and enlists no member, in a directory that has another.
The file is beside `ledger/` and not in it, because deleting `ledger/` is just what an operator might try. A directory of an older release takes its ledger from the saved roster.

**121.** Until a founder was replaced the roster came from the command line, so a founder with a typo removed the real third member as a stray, once a second. Now the founders are whoever
has etcd's three seats, and strays exist only once a roster has been written. Writing the roster at the founding was not needed.

**111.** Three replaced founders on empty disks founded a second cluster. Nothing on three empty disks tells that from a first start, so no complete fix exists short of an explicit
order to found, for which every documented first start would wait for ever. What was done: the roster remembers the last twelve replaced members, whom the members call twice a second whatever
their own `--founders` say; founders listen for 1 s; and a second ledger stops when the first reaches it. It does not join by itself, as that would delete what it acknowledged.
**Left:** while no member can reach them, the three run a cluster of their own (`Identities.RetiredFoundersThatNoMemberReachesFoundNoLedger`, an expected failure). Members replaced under an older release are called only if `--founders` still names them.

**Why no fix is possible.** Take two histories. In one, three peers start for the first time, as the manual says. In the other, the same three have been replaced and emptied, and no message from the members reaches them.
Each peer has the same command line, credentials and empty directory in both, and hears only the other two, who are in the same position. So any program does the same in both, for any length of time.
It must found a ledger in the first, or no cluster would ever start, and so it founds one in the second. Only a further input tells them apart, and each candidate fails:

| input | why not |
|---|---|
| An order or option to found | Every first start by the released manuals would wait for ever. An option would stay in the unit file, and be there in the second history too. |
| A mark outside the directory | A machine that is installed afresh has none, and a container never has. It would also refuse a cluster that is started afresh on purpose. |
| A job that knows the old ledger | A job that starts later knows nothing, and must be served in the first history. |
| A longer wait | The members can be away for longer. |

What can be promised is what is done: the second cluster stops at the first contact, and nothing of the first is changed.

**Tests.** `tests/ledger/identity_test.cpp`, and `test_a_start_on_empty_directories_costs_no_history`.

**Cost.** A cluster's first start takes 1 s longer. A peer that outlives all three members' disks must be emptied, even if it has no reports.
