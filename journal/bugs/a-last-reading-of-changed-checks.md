# A last reading of changed checks

A model that wrote none of these changes read every changed or removed line of `tests` and `bench` since 2611764b, apart from its own. It also read two judgements about verdicts, and four rules that a tester's checker had dropped.

## Tests

| test | finding |
|---|---|
| `Tenancy::is_plainly_meant` | **Looser, and mended.** The new excuse of 60 s for a crashed coordinator also covered one that had closed, for which the product takes 20 s. |
| `OpenBug.BatchesThatGrowByMoreRunsAreASlowStage` | Its successor has a second stage. The old job of one stage passes too, and is now `Batches.NorAreTheyInAJobOfOneStage`. |
| `ASuccessorDoesNotHide*`, and the oracle's `Releases` and `was_lost_since` | They accept more listings, each of which the fixes of missing workers need, and fewer expiries. None accepts a `complete` report that it refused before. |
| `Undecodable.WindowIsNotSealedAgain*` | It poisons the new fallback too. The old case is a test of its own, which demands a report. |
| `print_to_closed_streams` | **Looser.** It no longer demands that a stream which was closed before `holdup_open` stays free, as [the library keeps a placeholder there](1120-closed-standard-streams.md). It still demands that nothing is printed. |
| `test_tasks_whose_keys_keep_changing_*` | **Looser.** Keys that name a tenant moved to an expected failure, as that part of the fix was undone. |
| The check after a simulated restore | It read only a peer's last record of retired reports, which later records overwrite. It now gathers all of them, which is what it was meant to do. |
| `ThatDoubtEnds*`, `AJumpLeavesTheTime*` | Each was reversed with the fix that it tested. Their successors demand a listing and exact times. |
| The others | They are the same or stricter. Most are expected failures that became tests. |

## The last fifteen commits that changed tests

Another model, which wrote none of them, read each changed or removed line of `tests` from 6cfb9ff6 to 5a0823f1.

| test | finding |
|---|---|
| `member_removed_while_another_is_down` | **Looser, and mended.** The first order had to be taken, and now one within 20 s must be. That is needed, as the product refuses to remove a peer that has been silent for under 10 s. But any failure with the word "running" was excused, and "no peer of the cluster can answer (is it running? ...)" has it too. Only the two refusals of a peer that may be alive now pass. |
| `Coordinated.NorDoesALongOutageInWhichItDies` | Stricter. It was an expected failure, and demands the listing in a second window too. |
| `Stating.AJumpMovesEveryVouchForward*` | As strict. Time now passes before the jump, so that the vouch does not move into the future, and both times are still exact. |
| `Stating.AJumpThatIsUndone*`, `OneThatHasFailedIsDrainedOnceItsReportsHaveAgedOut`, the seed of 922 | Stricter. Each was an expected failure, and kept its story and its limit. |
| `every_ledger_older_than_the_reports` | It makes another demand. Peers had to refuse the old ledger, and now they must go on with no report lost or revised, also once the right ledger is back. Nothing asserts their warning. |
| `test_queries_that_differ_only_in_values_share_a_stage` | **Looser.** Five of its thirteen queries went when the fix of 1065 was undone, and that commit gave them no expected failure. |
| `test_a_rank_that_raises_is_missing_*` | **Looser.** Of three failing exits, only `sys.exit(1)` stayed, as an expected failure. Two healthy exits went, and the third is inside that expected failure, where a false listing would not show. They guarded hooks that were removed. A new case guards the error that a program keeps. |
| `Profiles.RanksThatAreSlowInTurn*` | Slightly looser. An all-clear still fails it, and the same sentences are demanded in the notes, but nothing asserts the new conclusion. |
| `print_to_closed_streams`, `test_tasks_whose_keys_keep_changing_*` | Looser, as the table above says. What each dropped now has an expected failure. |
| The others | They are the same or stricter. |

It also read the [new test of full old stores](1220-an-old-store-with-no-hole.md), which is as strict on the whole. Its limit on retired windows is looser as a count, five or six against four, and the same as a share of the store.
But the stores are now exactly full, and a window before the hole must stay whole, so that limit can always fail.
The changes for [1221](1221-a-test-needed-dasks-default-port.md) and [1222](1222-a-flood-that-came-too-late.md) touch only the set-up, and are as strict.

## Two judgements

- **968 is a false alarm of the check for contradictions.** The backlog that it flags is 3, 4, 120, 121, 156, 158 and 185, and then 4. In the job's earlier bursts of input it was 68 to 343, and under the fault it reaches 1,545. So `none` is right.
- **`spark-succeeds-after-a-retried-task` is still a miss.** Its truth is unfair in calling the two windows healthy, as throughput is 71 and 77% and waits for a core have risen from about 50 ms a second. But the two slots waited alike, for 218 and 219 ms and then for 135 and 122, and the lead names only one. A fair truth would not accept that either.

## A tester's rules

The runs that fired these rules were not repeated after the rules were changed.

| rule | verdict |
|---|---|
| Healthy within 60 s of a wipe, under load | No promise sets that time, and repair yields to late reports, as these were. But the rule now cannot see a repair that starves under a load that the cluster carries, and the load is lighter too. A run also ends its faults at the first such wait. |
| A shed count is exact | The worker was listed, so no promise is broken. The count lacks what a second process of the same worker shed, which the manual now says. The excuse covers any shortfall in a window with two processes, which is wider than its reason. |
| An early answer lists each lacking worker | A vouched process that is unheard is listed by its block's first number, as documented. The excuse is exact. |
| An early answer that lacks somebody is no all-clear | The process was unheard, in an elastic job with no coordinator, and the report had it. That is the documented case of "every known process", but `why` then exits with 0, and the manual had said "lacks somebody" where the product can know only of known workers. It now says so. The excuse is too wide: it also covers a vouched process, and one that registered in the last seconds. The simulation checks registered ones. |
