# 720: A backlog that holders had deferred ran out of grace

**Found by** a fixer (a model). One more random draw for each starting peer failed `StalledNeighbour.OfTheSameSizeLeavesAJobAboutHalfOfTheStore`. When the stalled job went on, at least six of its windows lacked segments that their source still held. None had been acknowledged, and the reports were not `complete`.

**Cause.** A quarter of the time in which a window was refused for lack of room counted against its grace, so 24 s used it up. Only the rule for six unpublished windows then kept it open, and that ended as the reports caught up, before the source had delivered.

**Fix.** That time does not count while earlier windows await their reports. The quarter is there so that reports go on, and sealing more windows brings none sooner then.

**Cost.** After such a stall, a source that has really died is given the rest of its grace.

**Tests.** `GraceClockTest.WithholdsAllTimeFromAWindowThatIsKeptOutWhileEarlierReportsAreDue`. The story failed with the extra draw before the fix, and passes with it now.

## Two tests that rested on a race

The same draw failed two tests in which the product was right.

- `Placed.OnEitherSideOfAMove*` took window 5 for the last before the move, but the job's hello races with that window's span. It now uses whichever window is the last.
- `Upkeep.TheFloorRisesToWhat*` tells two empty peers that they have shed. Either may rightly take its windows back before the third raises the floor. They are now paused.

## Two tests that have no margin

`Overload.OfTheAnalysis*` and `Overload.ByAnElasticJob*` demand that over half of the slices are analysed, where the peers have time for two thirds. In twelve runs with shifted seeds the share was 47 to 52%, and six failed.
Each time that a job has been given too many slices back, it drops to three for about seven windows. Its answers stay in time. **This is not fixed.**

| tried | share | outcome |
|---|---|---|
| Quicker steps up to the known limit | 45 to 53% | Four of twelve runs still failed. |
| Dropping to two thirds | 50 to 55% | All twelve passed, but at three times the capacity an answer took over 10 s. |
| Dropping by three slices | 48 to 55% | Five of eighteen runs were short, and two had late answers. |

## The seed that stalls

In `simulate --elastic 27` with the extra draw, a process that was dismissed as stopped ran on, 2.4 s late. It got only the short grace of a dismissed process, for good, so all its events were refused. Such a process now gets the whole grace again, and the seed passes with the draw.
