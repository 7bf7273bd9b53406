# 1220: The test of full old stores spoilt its own set-up

**Found by** CI. `test_full_stores_of_the_last_release_open_with_their_holes_and_get_second_copies` found no whole window before its hole. It is the test's third failure by chance, and the product was not at fault.

**Cause.** The indexes that the run left show it. After its restart with the hole, 5d27c27 said Healthy and then copied seconds 11 to 25 once more, which took up to ten logs of each full store.
The test was surveying it meanwhile, and that release spares the logs that an export holds. So all three peers evicted second 21 out of turn, and that second hole lay in the horizon of every window before the first.
[302](302-a-window-that-the-old-release-evicted.md) had seen the evictions, but only waited for their end.

There was little to spare in any case. Sources send more third copies on busy cores, so a store of 6 MB held 28 s there, against 33 s. That left two windows before the hole, and the limit of four retired windows could not fail.

**Fix.** The test was wrong, and is replaced.

| | before | now |
|---|---|---|
| The job runs | for 42 s, into 6 MB | until every peer has evicted, into 8 MB |
| The hole is chosen by | the files' times | the slices in the logs' indexes |
| The old release is surveyed | on the full stores, which it changes | on a copy, with room to spare |
| Whole windows are demanded | before the hole | on both sides, and before it after the upgrade too |
| The new release's budget is | 6 MB, however much was left | exactly what the peer holds |
| It may retire | four windows of about 30 | a tenth of a store, rounded up to a window |

The limit is now a share, as room is made in logs of a 32nd of the budget, and those span more seconds in the larger store. One to three windows were lost in each of five runs, of about 45.

**Tests.** It passed 20 of 20 runs: 19 with five or six tests at once on three cores, and one alone. Three broken builds were run once each.

| the break | old test | new test |
|---|---|---|
| A peer claims its slack at once. | passed | too much was retired |
| A copy that is refused raises no floor. | passed | never Healthy |
| The walk copies nothing. | not run | a window was lost with a peer |

**What failed.** Six drafts at once on three cores stalled the old release, which is built without optimisation, for 40 s. One of them never reported the job's end. That is four times CI's density, and six more at once did not stall.

**Cost.** The test takes about 10 s longer.
