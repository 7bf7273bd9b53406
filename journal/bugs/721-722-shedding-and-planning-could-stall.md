# 721 and 722: Shedding and planning could stall

**Found by** a reviewer (a model), from reading. A tester did not get 721 to show on real processes. With 300 starts a second, that tester saw the spans run out, and a steady job's acknowledgements come 12 s late.

| bug | cause | fix | cost | test |
|---|---|---|---|---|
| 721 | To shed a sealed window, its publisher asked only the span's holders to list it. The fence and repair may copy to any peer, so a holder's death could stop the job's reports for as long as it shed. | It asks all peers if the holders' lists fall short. | A second round of calls in that case. | `SealedWindow.IsShedThoughOnlyAPeerThatIsNoHolderHasItsSegments` |
| 722 | Each job's opening fails the planner's compare-and-swap, and openings stopped only once the spans had run out. | They stop when the spans have half a second left. | A new job may have to repeat its hello. | `StartingNeighbours.DoNotKeepWindowsFromBeingPlanned` |

Each test fails without its fix. Raising the floor and ending a job compare the same key, and can still lose to openings. Neither fix was run on real processes.
