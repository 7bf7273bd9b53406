# 178, 180 and 184: readers were told less than there was, or nothing

**Found by** the testers of the operator's tools and of the commands, and the one who checked histories. Those without a number were found by the second tester of the operator's tools.

| bug | how it showed | cause | fix |
|---|---|---|---|
| 178 | `export` through a new peer saved one second. | The search for the first window began at that peer's own oldest event. | It bisects the range. That is exact where the old search overshot, so one test now expects two more windows. |
| 180 | `reports --follow --from` skipped aged-out reports with exit 0. | The stream checks for a gap only after a given report, and the command gave none at first. | The command names the window before its range, which also works with older peers. A range that has aged out whole gets 410. Plain `reports` had the same silence, and now says what it lacks. |
| 180 | A follower with no `--job` quit in an outage. | Its wait for the first job was outside the retry. | It is retried. |
| 184 | While the reader token changed, commands stopped at the first 401, and peers could not see each other's pins. | A 401 was final, and peers used the reader token among themselves. | The next peer is tried, and whoever has the peer token uses it. |
| new | With all of an ended job's reports aged out, `reports` and `incidents` printed nothing and exited with 0. | "Known to the ledger, with no report" was read as "not begun". | Such a job is `aged_out`, and its routes give 410. |
| new | `export` said that there was no such job, while two peers kept its pin. | The command looked the job up first. | It asks for the bundle anyway. |
| new | `--cluster http://proxy/eu/` answered from the cluster at `/`. | The path was dropped. | It is kept, but for what the page or the API adds. |
| new | Behind a proxy that speaks HTTP/1.0, an export whose peer died was not continued. | The end of the answer was taken for the end of the bundle. | The bundle's own end record decides. |

Behind a proxy that rewrites `Host`, the page is refused as coming from another site. That check is what keeps other sites out, so it stays, and the manual now says what a proxy must pass on.

**Tests.** `tests/e2e/test_readers.py`, `Export.ThroughANewPeerHasAllThatTheClusterHas`, `Routes.AStreamRefusesToSkipReports`, `Routes.APathInAPeersUrlIsKept`, `JobStates.ReportsThatHaveAllAgedOutAreGone`.

**Cost.** `reports --from` exits with 2 if part of its range has aged out. A URL with a stray path no longer reaches the peer.
