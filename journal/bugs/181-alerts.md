# 181: alerts fired for what was over, and not for what was wrong

**Found by** the tester of the commands and the API, with a real Prometheus, and the model that read the rules.

| how it showed | cause | fix |
|---|---|---|
| A healthy new run paged with the harm of a spell that had ended. | Harm aged only while the job was not running, and a new run is running before its first report. | It ages until the running generation has a report. |
| One cut-off peer raised the lag alert for a job that had ended. | It exported the age of a report from a mirror that no longer moved. | A peer that is not ready leaves it out. |
| With two clusters, none fired for a dead one. | The rules merged all series. | Every rule keeps the label `job`. |
| A job whose first report never came raised nothing (a lead). | The age was exported only once there was a report. | It counts from the job's beginning. |

A cluster whose peers are all dead exports nothing, so only `up` shows it, and the rule has to know which scrape jobs are holdup's. Looking back for `holdup_ready` would have let the alert end by itself
after the look-back. So the scrape job's name must begin with `holdup`, as in the manual's example. One cluster under any other name still alerts.

**Tests.** `tests/api/metrics_test.cpp`, `JobStates.AFirstReportThatNeverComesIsLate`, and "clusters are judged apart" in `rules_test.yml`.

**Cost.** Alerts gain the label `job`.

## A relaunch just inside the spell

**Found by** reading the first fix above, as a lead. A run that began 24 to 30 s after a harmed one ended the alert, because harm aged until its first report came, and then raised it again, because that
report counts the gap only to its own window. The harm now ages until the new run's first window. A second or so remains, before the peers hear of the launch.
`Metrics.ASpellThatANewRunWillContinueDoesNotEndBeforeItsFirstReport` failed first. The older test beside it now gives its new run a first window, as a real peer does.
