# An all-clear for a range that the peer could not see, and followers that starved a repair

**Found by** the second tester of the operator's tools, each with a script and a control. The first three are forms of 180 that its fix missed.

| how it showed | cause | fix |
|---|---|---|
| `why --from --to` exited 0 over 17 reports with a finding, and `incidents` said that there had been none. No fault was needed. | A timeline loses its oldest when memory is short, and left no mark. Only the report store was asked what had aged out. | The timeline remembers from where it is whole. Both routes then give `aged_out`, which the commands and the page show. |
| Through a cut-off peer, `why --last 10m` exited 0 during an incident of a later run. | The commands fall back on a peer that is not ready, and believed its "the job has ended". | For a range that goes past that peer's last report they say so, `why` gives no all-clear, and `reports` and `incidents` exit with 2. |
| `incidents --json --from --to` for all jobs printed nothing, and exited 0, for a range that had aged out. | That was a note for the table, which `--json` drops. So was the note of overdue reports. | Both go to standard error. A job that only began after the range is still no error. |
| 128 followers kept an emptied peer from ever becoming ready. | Its pins are fetched from the same 128 slots that followers hold for ever. | Streams have slots of their own. |

**Weighed and left.** A forgotten timeline could be rebuilt from the summaries on disk for each request, but in memory that no budget covers, which is why it was dropped. `reports` still prints that range.
An export through a peer that is not ready warns and exits 0, since that is how events are rescued from a cluster that has lost its ledger.

**Tests,** each seen to fail first: `Readers.AreToldOfATimelineThatLostItsBeginningForWantOfMemory`, `Readers.FollowersLeaveRoomForListsAndPins`,
`test_a_peer_that_has_lost_the_ledger_vouches_only_for_the_reports_that_it_has`, `test_incidents_as_json_tells_of_overdue_reports_and_of_a_job_that_aged_out_in_its_range`
and the end of `test_a_range_that_begins_among_aged_out_reports_gets_no_all_clear`. The page's note has no test.

**Cost.** A peer may serve 256 long responses at once, where it served 128. The list of jobs gains `aged_out_through`, and that of incidents `aged_out`.
