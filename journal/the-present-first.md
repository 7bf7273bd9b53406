# The present comes first

**Problem.** Early answers were made strictly in window order, and only while the reports were at most ten windows behind. Two bugs followed.

- 1306: a job that was relaunched after a crash read as crashed for 8 s. The chain stood at the first silent window, which has nothing to analyse, until that was sealed 6 s later.
- 1330: after an outage of 300 s a straggler was named 59 to 271 s after the peers' return.

## A relaunch

When a window is not worth analysing, the chain now also drafts the newest one. If that is, the windows between are analysed as they are, or passed over. Passing over a window for its age alone was rejected: a job whose telemetry is always 4 s late would then never be analysed.

**Wrong guess:** that this was the whole cure. The new launch's result lists the old processes as `replaced` unless they are proved dead, so it was not shown. A result that stands alone, because the last report is of another launch or long past, is now shown with the verdict `unknown`.

## A backlog

[The design](../src/early/README.md#behind-a-backlog) has three parts: the library sends the present ahead, the chain leaps to it, and the backlogs of jobs that look harmed go first.

These are single runs on real processes, with 50 jobs and all three peers on one core of a machine whose load was 60 to 100. The bug was reported as 59 and 271 s after an outage of 300 s.

| build | outage | a straggler is named after |
|---|---|---|
| The first | 100 s | 5.2 s |
| | 240 s | 8.8 s |
| With holders that pace the backlog | 120 s | 19.7 s |
| | 240 s | 99 s |
| The last | | not measured |

**The goal of 5 s after 240 s has not been shown.** The last build's run did not start, as its peers crashed at once, most likely because it was compiled across a rebase. `test_backlog.py` has that run in the soak, and has never finished there. Its short form passed with an earlier build.
About 1.5 s of each figure is the peers' start. In the run of 100 s, the two harmed jobs had caught up after 13 and 15 s, and the others after 38 to 45 s. Both runs of 240 s published every report and lost no acknowledged event. They had 102 and 59 partial reports, and the windows that were planned before the outage would explain up to about 100.

## What failed

**Pacing at the holders.** Each turn of a holder's loop lasted for hundreds of Puts, so we let those of a backlog take only half of a turn. The peers then stored a seventh as many segments a second, and sources sent third copies. The machine was also busier in those runs, so the pacing may not be the whole cause. It was removed. The library now keeps only 16 slices of its backlog in flight beside the present.

**Going first at any price.** The first version was committed without the tests of the peer, and broke eight of them.

| what it did | why that was wrong | now |
|---|---|---|
| The library gave the present half of the link. | On a link that is 70% full, the backlog then grew, and the job shed. The present's quick deliveries also hid a real overload. | It goes ahead only once the backlog is delivered at three times the pace of time, and its deliveries are not timed. |
| Every job got looks, and a harmed one was followed. | With 30% to spare, the backlog never cleared. In a fleet that was stuck, the questions made peers seem slow. | Work that nobody asked for needs reports at over twice the pace of time. |

So when capacity is shortest, only jobs that somebody asks about get the present, and only those can page early or go first.

`simulate --reused 33` found an older fault. A late process that its coordinator had let go was taken for gone when a new coordinator began, and the early answer was `complete` without it. A draft now lists it.

## Open

- A job that somebody keeps asking about is analysed twice, which can keep a slow backlog from clearing. Holders could keep those surveys for the reports.
- A small job's early windows take a dozen round trips each. They could be analysed on one peer, as its reports are.
- The planner's commits queue behind the backlog's. Under starvation the present then has no span.
- `simulate --fleet --outage` failed on 4 of its first 100 seeds with an earlier build: 12, 35, 48 and 96. Three were about the roster of a crowded elastic job, and 35 had an old or partial answer ahead of the backlog. None was traced.
- `CopiesInTurn.ThatStartAfterBeingGivenUpRefuseWhatWasPublishedAgain` failed after the last change. In its new story, a peer carries the ledger forward for one job before it is refused for another. Moving its files away then leaves a gap.
