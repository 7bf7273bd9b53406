# 1846: warnings and causes were hidden

**Found by** two testers (models), with `status_hides_other_peers_certificates.py` and `renewed_authority_beside_its_expired_copy.py`, and by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| `status` said nothing of another peer's expiring or unusable files. | Only the answering peer was asked. | A peer's health carries its warning. | `test_status_gives_the_warnings_of_other_peers` |
| Good certificates were refused as expired. | With dates switched off, OpenSSL took the first copy of a renewed authority. | Dates stay on, a callback passes over their errors, and the longest-lived copy comes first. | the kind "expired copy of the authority" in `test_certificates.py` |
| HTTPS kept an old certificate that the metric called renewed. | GnuTLS refused it after it was taken. | GnuTLS is in the trial. | the kinds "key that may not sign" and "brainpool authority" |
| A cell that refused the token "did not answer". | The failure was dropped. | `status` adds it. | `test_status_says_that_another_cell_refuses_its_token` |
| Failed deletions left no trace. | Their results were dropped. | They are counted, and logged after 15 in a row. The ledger does not say why a commit failed. | `ForgottenJob.DeletionsThatTheLedgerDoesNotConfirmAreCounted` |
| Commands blamed the authority for an expired certificate. | One message stood for all. | Dates have their own. | `test_a_command_says_that_the_certificate_has_expired` |
| A peer whose `source.token` had gone refused every job, with no warning. | A role with no file is normal in other directories. | Such a reading is unusable. | `Renewal.APeerKeepsATokenWhoseFileHasGone` |

**Cost.** None that was measured.
