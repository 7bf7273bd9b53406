# A store that is too small held its job's reports up

**Found by** the developer who traced [a handover among equals](handover-among-equals.md). The tests of this file were written afterwards, and their mutants fail them.

**How it showed.** With stores that cannot hold the horizon, reports came 25 s late for as long as the job ran. It was first taken for a stop without end, as no test had waited that long.

**Causes.** There were three.

| cause | fix |
|---|---|
| The oldest open window was held to the job's share, though only its report frees any room, and a fifth of the store was empty. | When all earlier reports are out, that window may hold 32 times what is free, and not 8 times. Small jobs keep their three logs, and another job's backlog yields to it. |
| A holder that turns segments away runs the grace at a quarter of its speed, in the hope of room. Here none could come. | After a second with no room even for that window, and no report on its way, the grace runs as usual for the next ten windows. |
| A source counted an offer to a full holder as a copy on its way. The third holder was then offered only later slices, and refused them, though it might have had room for the oldest. | An offer is no copy. |

The third came to light when the second fix left stores of 12 and 13 windows as late as before. At first a holder took itself for stuck only when it refused the oldest window, which two of the three were never offered.
It now goes by its own room, so older libraries are mostly served too. With one of those, a single full holder beside one that has little room can still cost the long wait.

The second fix caused a fault, which `test_a_full_budget_is_named_and_the_workers_are_not` showed. As reports were no longer 11 s behind, `status` was Healthy while events were lost, and `why` spoke of silent workers.
Both now name the lack of room whenever two peers turn a job away and its next window is overdue. The test waited for the delay, and now waits for partial reports.

Shortening the horizon would lose no events. It was not tried: an older peer that seals a window would not know of it, and would wait for events that had been evicted.

**Tests.** `TooSmallStores.*`, `SmallStores.ThatBarelyHoldTheHorizonLoseNothing`, `CourierTest.OffersItsOldestSliceToEveryHolderThatIsFull`, the new cases of `CrowdedSegments`, and `test_a_store_that_is_too_small_still_lets_reports_go_on`.

**Cost.** What does not fit is lost after 6 s and not after 24 s, and is listed as before.

## A backlog whose time varied

`Backlog.ASegmentIsNotSentAgainAndAgainToPeersThatAreFull` took 64 to 91 s with the moment at which its job starts, against a limit of 90. The first guess was the wait above, but no window was lost and no work done twice.
Slices that a full first holder had turned away were all decoded by the second, though the third had them too. At 70% load, 5% more work on one peer makes a backlog last 20% longer.
The two now take turns, as they already did for a holder that is away. Sixteen moments gave 63 to 82 s, and roomy stores give 65 to 71. The rest of the spread remains, since a slice is decoded where it is stored.

## A read error that passes

A segment that could not be read was unlisted until the next restart, even if it was the last copy. It is now read again, at first at once and later every 30 s or so, and repair runs again if it is sound.
`Segments.ListsASegmentAgainOnceItCanBeRead` shows it. Reports that cannot be read are still dropped and fetched again: every peer has those, so all would have to fail together.
