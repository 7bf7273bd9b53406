# Five places where the manual or a command still misled

**Found by** a tester of the operator's tools, who followed the manual word for word on the code that had the fixes of 119, 124, 180 and 181.

| how it showed | cause | fix | test |
|---|---|---|---|
| `why --from` exited 0, and `incidents` listed none, when the part of the range with the incident had aged out. A follower of a wholly aged-out job hung. | 180 was fixed in `reports` alone. The other routes clip a range to what is held, in silence. | A timeline says when the job had reports in the range that are gone. `why` then gives no all-clear, and `incidents --from` exits with 2. `/stream` answers 410. | `test_aged_reports.py`, `JobStates.ReportsThatHaveAllAgedOutAreGone` |
| After a peer died in an incident, one missed scrape paged again for the recovered job. | The look-back took each peer's last value, and the dead peer's was high. | It looks back on the merged value. | "a dead peer's last word" in `rules_test.yml` |
| Giving up two dead ledger members never worked, and `status` said to give them up again. | One member cannot be a quorum, so a peer must run at one of the addresses. The table of remedies left that out, and the message of 124's fix took no log for an old one. | Recovery says what it needs, and so does the table. | `test_two_members_that_are_given_up_need_a_peer_at_one_address` |
| A second backup went inside the first, so a restore brought back the first. | `cp -a` into a directory that exists. I had tried the step only once. | Each backup has a directory of its own. | none; the step is one line of the manual |
| With five peers copied in turn, those copied after the last member refused the restored ledger. | They rightly do, as it lacks reports that they have served. | The manual says to copy a member last. | `control_every_member_restored_from_a_backup` shows the refusal |

**Cost.** `incidents` makes one more request for each job.
