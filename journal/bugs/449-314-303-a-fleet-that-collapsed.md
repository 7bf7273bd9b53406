# 449, 314 and 303: An overloaded fleet stopped publishing

**Found by** testers (models). 2,000 jobs left six peers unready, with up to 133 analyses for each report. It was not known whether acknowledged events were lost.

**How it showed here.** The benchmark now compares each window's report with what was acknowledged. `run_fleet.py --jobs 450 --peers 6 --duration 25` ran on three cores that also had the jobs and other work.

| run | reports | analyses for each | peers ready at the end | acknowledged events in no report |
|---|---|---|---|---|
| before | 727 | about 6 | 0 | 22 of 24 million |
| before, again | 976 | not recorded | 0 | 22 of 22 million |
| after | 38,363 | about 1.04 | 6 | 0 of 44 million |

The first two had not recovered 90 s after the jobs had exited. A run of 600 jobs before the fix recovered after 278 s, with every acknowledged event reported. So no run showed a loss, only reports that did not come.
After the fix, 300 jobs over TLS on two busy cores got only 2% of their events acknowledged. The cluster went on publishing, reported all of those, and was ready 168 s after the jobs' end.

**Causes.** Repeated analyses were the first guess, and are the smallest part. Counting each peer's reasons for stepping in showed that it mostly took the other for dead.

1. Pings and calls had fixed timeouts of 1 to 3 s. Once the loops' queues were that long, every call was served too late and made again, and peers took over each other's turns and copied each other's segments.
2. A small window whose one fetch had failed was put to its holders as over a hundred questions, each of which was hedged.
3. Nothing bounded the work under way. Sealing had no limit, a place at the gate lapsed after a second, and retries bypassed the gate.
4. A peer stepped in after 10 s, even if it was as far behind itself.

**Fix.** Timeouts grow with the pings of most peers, up to 10 s. A failed fetch is tried again. Seals and retries queue, and in a fleet a place lasts longer while calls are slow. Peers tell each other how long their turns take, and step in only after three times the usual.

**Cost.** While most peers' pings take over half a second, a peer that loses power is noticed after up to 10 s and not 2. Pings have one more field.

**Tests.** `RollTest.NobodyIsTakenForDeadWhileAllAnswerEverMoreSlowly`, and `Fleet.GoesOnPublishingWhileEveryCallOutlastsItsUsualTimeout`, `AsksNoQuestionsAboutASliceThatItFailedToFetch` and `AnalysesEachWindowOnceWhenAllPeersAreEquallySlow`.
Each fails without its part of the fix. No test covers the queue for seals, and the changes were measured only together.

**What is left.** A fleet with too little CPU is still late, by up to 71 s in that run, and leaves events unacknowledged. 2,000 jobs were not run.
