# 8 to 13, 17, 72, 74, 146: who is listed when launches meet

**Found by** reading, then shown by the tester of histories; the rest by the simulation, once it demanded a cause for every listing.

| bug | how it showed | cause | fix and test |
|---|---|---|---|
| 8 | `complete`, though a relaunch's events in that second were refused. | It was heard after the seal. | A job's last window has the grace. What is left [cannot be listed, and is `missed`](131-144-workers-that-return.md). |
| 9, 146 | A new run was `refused` in the old one's last second, though it had only opened its workers. | An heir was listed from its first Join. | Each source says up to when it has no events. If all of them have said so for the window, nobody is listed. `Heirs.*` |
| 10, 146 | A stray was `refused` between its appearances. | Ranges two windows apart were merged, and later refusals stood for earlier windows. | Only adjoining ranges merge, and later refusals count only after the holder was away. `AStrayIsNotListedBetweenItsAppearances` |
| new | A process that took over crashed workers was `refused` in a window before it began. | Its introductions were shut out, and counted as refusals. | Only segments with events count. `AProcessIsNotListedForTheTimeBeforeItBegan` |
| new | A late launch was never `missed` if the job was closing, or if its windows got no report. | Only an open generation's windows were looked at, and later news wiped what was still untold. | The simulation's `check_missed`. |
| new | A generation closed over windows in which it had shut out a second process, and the next did not list it. | Only stored segments kept it going. | So do refusals. The simulation's `check_refused`. |

**Left as they are.**

- After an outage, or while a generation closes for an heir that has died, a launch may be listed for windows in which it lost nothing. The peers cannot know, and leaving it out could be a false `complete`.
- Likewise, a worker that reopens while peers fail may be `silent` for a window before its return, if only some of its introductions got in. The simulation's first demand for a cause called that wrong, and now allows it.
  Both were later [fixed](lives-second-round.md) for the present library, but for the heir.
- 11 and 12 need an order among launches that nobody supplies. Both kinds of window list the workers. 13 was fixed in the library.
- 17: with two holders gone, no one is left who knows whether the other had stored a segment.
- 72 was not reproduced, and its message is lost. The rule that failed needs a listing for a second that one launch ran throughout, which takes a clock estimate over 0.15 s behind. The tester's 677 launches showed only the listing of bug 9.
- 74: the checker still lets a source that crashes within 31 ms of a close lack its last slice. The library cuts a slice 11 ms after its end and has one 20 ms beat to send it, so no system could have it; the worker must be listed.
  Its excuses for gaps between generations and before the first report are gone, and it now finds a finished worker that is listed.

**Cost.** An old run's last report waits 0.4 s for its heir's word, not 0.2 s.
