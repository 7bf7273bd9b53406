# 508: `why` gave an all-clear from an older report

**Found by** the tester of answers (a model), with `answers/range_without_reports_is_all_clear` and `answers/early_finding_gives_way_to_old_all_clear`.

## A range with no reports

`why --from A --to B` exited with 0 for three harmed seconds whose reports were still waiting out the grace.

**Cause.** If the job was current and the range began after its last report, `why` answered for the present, which was a report from before A.
The same mistake stood a few lines below: a range that was only partly reported counted as whole unless the job was overdue.

**Fix.** The first special case is gone. A range whose end has no report yet is never an all-clear, unless it has no `--to`, and so ends at the latest report.

**Test.** `test_a_range_is_not_all_clear_until_all_of_it_is_reported`.

**Cost.** A script that gives the present as `--to` now gets 3 where it got 0. It should use `--last`.

## After an early finding

**Cause.** An early result that lacks somebody may not always be shown. Such a result replaced the chain's last answer with nothing, and the reader then fell
back to the latest report, which was several seconds older than the finding that it had just shown.

**Fix.** Only a result that may be shown becomes the chain's answer. The earlier one lapses by the rule that it always had: 2.25 s with no result and no report.

**Test.** `Early.NorDoesItWhenTheNextResultMayNotBeShown`. It costs nothing.

Both tests failed without their fix.
