# 185 to 187 and 189 to 191: the page

**Found by** a tester who used the page in Chromium.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 185 | `analyze` and the file that it wrote gave different advice. | Each had its own idea of the most telling window. | The command shows the report at which the page opens, which is also what `why` picks for a range. |
| 186 | A reloaded link opened another job's worker. | The job that the page chose by itself was not in the address. | Any link to a second, a part or another peer names the job shown. |
| 187 | After a relaunch the old verdict came back as live. | A running job's last report counted, whichever run it was of. | A job whose next report does not follow its last has no current answer. |
| 189 | The link to a second's events failed near the oldest kept. | It ignored the ten seconds before, which a bundle needs. | It is offered only if those are kept too, with 5 s to spare on a full store. |
| 190 | End in a saved page read for ever. | It asked for the live view. | It goes to the last second. |
| 191 | "61 s behind" after a relaunch; "Report overdue" for a new job. | Lateness counted from the last run's report. | It counts from the next report's window, and a job is `starting` until that is overdue. |
| 191 | "does not vote: voting". | The state's words outlived the vote. | They say what the member waits for. This has no test of its own. |
| 191 | 30 February was 2 March. | `Date` and `mktime` carry over. | The page and the commands refuse it. |

**Tests.** `tests/e2e/test_page_truth.py`, and `JobStates.ANewRunHasNeitherTheLastOnesAnswerNorItsAge`. The relaunch on real processes showed the wrong age, but not the old verdict, whose moment is too short to hit; the unit test shows that.

**Cost.** Without `--json`, `analyze` keeps up to 24 MiB of reports.
