# 119 and 124: the manual's remedies did not work when they were needed

**Found by** the tester of the operator's tools.

**119.** After a power cut from which one host did not return, `status` said to give it up, and `admin give-up` said that no peer could answer. The command looked for a peer that had read the ledger.
`status` had its own way round that; both now share `Cluster::with_any_peer`. Test: `test_a_host_that_is_lost_in_a_power_cut_can_be_given_up`.

**124.** Backups taken one peer at a time never started together. Each restart gives a member a new id, so the latest log had removed the members that wrote the other two. Those logs parse,
so giving them up changed nothing. Now, once both pairs have failed, the state names the two older logs, and giving both up enlists them beside the latest. It stays an operator's decision,
since two old disks are more than one failure. The manual has a section on backups. Test: `Supervision.GoesOnFromTheLatestOfBackupsThatWereTakenInTurn`.

The test first restarted each peer so soon that the others were still electing. That is a recovery, which keeps the ids, and the restore then worked by itself.

The manual at first said to copy a member last, since another peer with a later copy refuses the ledger and had to be emptied. Two such peers took raw events with them. All that is wrong with one is its
reports of the lost time, so the remedy is now to delete only its reports, and the order does not matter (`test_backups.py`). It stays an operator's step. The peer cannot tell a restore from a ledger that lost writes by accident,
when its reports are the only copies of published ones. Taking a give-up for that word was rejected, as one may have been given for a mere absence.

**Cost.** None.
