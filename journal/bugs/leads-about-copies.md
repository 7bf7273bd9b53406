# Six leads about copies and exports

**Found by** testers and developers, by reading, except the export's hold. Each now has a test. Those of the first three were seen failing.

## Fixed

| how it showed | cause | fix | test | cost |
|---|---|---|---|---|
| An export in JSON Lines that was cut at a line's end was read as whole, with a partial last report. | Nothing checked its end. | Every release ends each worker's life in an export, by `end` or a note. An export with a life that has not ended is refused. | `Bundle.ItsJsonLinesAreRefusedIfCutAtTheEndOfALine` | The head of an export can be read only without its notes. A cut where no worker runs, as between generations, leaves no sign; that would need a new format. |
| Keepers with unequal quotas pinned different widths, and the wide pin had one copy for up to a minute under Healthy. | A keeper did not list the others' pins after writing one. Only a third peer with a quota did. | A keeper lists them if any other quota differs from its own. | `Pinner.AWidePinIsCopiedToAKeeperThatWroteANarrowOne` | More listings, with unequal quotas only. |
| After a second process had taken the first member's address and gone, a restart of another member left the ledger at "starting the members". | The others leave recovery to the first member that answers. One that had stood down answered, and did nothing. | It runs the rounds of recovery, and still stops its own member. | `Supervision.RecoversThoughTheFirstMemberHasStoodDown` | While both processes run, both may begin rounds. If its log alone is the latest, the peer must still be restarted. |

## Open

No fix was built for these. Their tests are expected to fail.

| what happens | why it stays | test |
|---|---|---|
| An export's hold outlives a cancelled download by 30 s, and full stores evict newer events in its stead. | A peer sees the same closed connection when a client leaves it for another peer, and that client needs the hold for as long as it retries. Telling them apart needs a new request. | `Export.LetsGoOfItsEventsWhenItIsCancelled` |
| An evicted pin has one copy for up to a second under Healthy. | Every peer would have to hear of an eviction before it happens. Being Degraded for every missing copy [was tried and undone](pins-at-their-quota.md). | `AgedOut.APeerIsDegradedBeforeItEvictsASecondCopy` |
| A read error makes a peer drop that job's reports from there on, or all of them if its earlier files fail too, and fetch them again. If every peer's reads fail at once while deletions work, they are lost. | Keeping the files would count a disk that stays unreadable as a copy. They would have to be set aside and read again, as pins are, which is no small change to the store's rule of no gaps. | `Reports.OutlastAReadErrorThatPasses` |
