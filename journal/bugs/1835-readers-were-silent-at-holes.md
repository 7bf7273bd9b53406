# 1835: `export` failed or was silently short at a hole, and `reports` exited with 0

**Found by** the testers of the operator's tools (`export_of_all_fails_after_restore.py`) and of the promises.

**Cause.** No peer knows where events are missing, so an export finds a hole by running into it, and may start again only twice. Copies from different times leave a patchy hole, whose parts used up those tries. So did the peers, as the client started again at one that had not run into it. I first mended only the parts, and the script still failed. An export without a range printed no warning at all. `reports` knew only of reports that had been published and lost, and not of minutes that an outage left without any.

**Fix.** A peer that has run into a hole, or is asked to resume in one, looks through the next 300 windows for its end. A range that ends in a hole gives what lies before it. `export` always names a hole, and the `--to` that gets the earlier events. `export` and `reports` ask the timeline whether the job ran while it got no reports, as `why` does.

**Not done: one file across a hole.** A bundle and a trace each have one previous report and one horizon, so that a replay gives the published bytes. A file with several stretches needs new versions of both formats. Writing further files beside `--out` was rejected, since a command writes only what it is told to.

**Tests.** `Export.NeedsToRunIntoOnlyOnePartOfAPatchyHole`, `Export.BeginsAfterAHoleThatAnotherPeerHasRunInto`, `Export.OfARangeThatEndsInAHoleHasWhatIsBeforeIt`, `test_reports_tells_of_minutes_that_the_cluster_missed`, and the end of `test_running_jobs_go_on_though_no_copy_*`.

**Cost.** An export makes one more request, and `reports` one for each break between windows.
