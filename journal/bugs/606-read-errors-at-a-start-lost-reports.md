# 606: Read errors at a start lost a fleet's reports

**Found by** a tester (a model), with `t-ops/read_errors_at_start_erase_fleet_reports`. Three of six peers restarted, and could not read their reports for 12 s. Jobs that only they kept went from 18 reports to 1, for good.

**Cause.** A peer set an unreadable file aside once any other peer was ready, trusting that peer to have the reports. In a fleet it need not keep the job.

**Fix.** Each group that the peer follows must have another keeper that is ready. The rule goes by groups, as an unread file does not say which job it belongs to.

**Cost.** If all of a group's keepers start with unreadable files, they stay unready until one can read, or its file is deleted.

**Test.** `FleetHistory.OutlastsReadErrorsAsAllItsKeepersStart` fails with the rule taken out. Its first version, whose jobs were still running, passed without the fix. The script passes, also with `--control`.

## The same mistake elsewhere

Two more losses showed in simulated clusters. Neither was run on real processes.

- A ready peer may keep less history, so the only copies could still be set aside. Such a file is now read again, and the peer takes back what it lacks. That includes files which an earlier release set aside.
  `UnsoundDisks.ReportsThatWereSetAsideAreTakenBackIfNoOtherPeerHasThem` failed before.
- The tester suspected the other. All of a group's keepers drained during a read error of over a minute, and the new keepers began after the unreadable files. A peer with such a file is now not drained,
  deletes no reports of groups that have moved, and has the others compare again when the fault passes. `FleetHistory.OutlastsLongReadErrorsWhileAllItsKeepersDrain` failed before.
