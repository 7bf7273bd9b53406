# When another failure is safe

## Healthy too soon

A dead peer was replaced by adding another and removing it. 2.4 s after the death every peer was ready and `status` said Healthy. A second disk was then lost:
reports stopped for 75 s, and giving up cost 58,864 and 6,986 acknowledged events in two runs. Readiness looked only at a peer's own earlier boots, and a
newcomer has none. Healthy did not look at repair at all.

| option | why not, or why |
|---|---|
| Every peer is unready until repair ends | A load balancer would drop the whole cluster at each failure. |
| `admin remove` waits | It would keep the ledger at two voters for longer, and says nothing of other ways to replace a peer. |
| Every restarted peer waits for the whole repair | A rolling upgrade would wait for a scan of all retained windows, three times, though nothing was lost. |
| Healthy waits for everything; so does a peer that started empty; one with data waits for the windows that reports need | Chosen. |

Healthy now came 13.6 s after the death, of which 10 s is the wait for the dead peer to return, and the second loss cost nothing. The guess that only
replacement by a new address was affected was wrong: emptying each disk in turn, going by `/readyz`, had cost the replay of 19 windows.

Two more faults showed on reading. "Repaired" named a set of live peers, so it became true again when a peer joined, took segments and died. Now a pass over the
windows holds only while disks are added, which also saves a scan when a peer merely joins. And a pass counts only if it began after the lost peer's windows were sealed.

## Drained too soon

`drained` covered raw events alone, and counted a copy on another draining peer. Pins moved on a timer of 10 s, and the operator could win that race. In three runs here
the operator did not, but reading showed a loss that needs no race: pins were found through their jobs' reports, so one that had outlived them was never copied. A scenario
for that lost its pin at the first try.

Pins are now listed by file name, for all jobs at once. Every peer works out the same plan from all the lists, and makes its own share of the copies. An empty plan is
what Healthy and `drained` wait for. Having the draining peer push its pins would have needed a way to write through HTTP, and a second mechanism for a peer that is dead.
The plan leaves out what a quota would evict at once, or a drain onto smaller peers would never end.

At first `drained` went false for a moment whenever another peer was removed, and `admin remove` was then refused just after `status` had allowed it. It now holds until a peer that
stays is lost.

## Repair that turned sources away

With two real copies made, and a small window's slices copied side by side, draining three peers of 50 MB made reports 24 s late and had 741,101 events refused. That is four times
the grace, which is how it runs while a peer turns segments away. The copies shared logs with fresh segments, and one needed segment keeps its whole log, so the budget filled with
what could not be evicted.

Slowing repair to a quarter of the budget in each horizon would have made that drain take over a minute. Copies that no report needs now go into logs of their own: no report was
partial, and the latest took 1.6 s.

## A full disk

A peer whose disk was full read Healthy, though the other two were then the only holders. Going by refused writes would confuse it with a budget that is full for a moment,
and would neither notice nor recover while no job runs. So a peer looks at its disk twice a second. It is full if eviction could not make room for another log above the
reserve, or if half the reserve is gone, which the store never causes by itself. A store that merely lives at its disk's limit is not full. A quota does not show in the free
space, so there the last write decides.

It stays ready. Disks of one size fill together, and a load balancer would then drop every peer that could say why.

## Left as it is

- With one member dead, another that restarts waits for an operator. Its disk cannot be told from an old one.
- Three retired founders that all start again with empty disks look like a new cluster, and may found one before the members reach them.
