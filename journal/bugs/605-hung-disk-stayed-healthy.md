# 605: A hung disk in a fleet stayed Healthy

**Found by** a tester (a model), with `t-ops/hung_disk_in_fleet_stays_healthy`. A peer took a job's events, but did not keep its reports. Its disk froze, `status` still promised to survive a loss, and that loss stopped reports.

**Cause.** Only a hung sync of reports made a peer unready.

**Fix.** A write of segments that takes over 5 s does so too. The peer tells the others, and its copies do not count until the write ends. Time in the queue does not count, as overload lengthens that.

**Cost.** After such a write, Healthy waits for a pass of repair.

**Test.** `Fleet.NoticesAHungDiskThatHasNoReportsToSave` failed before the fix. The script passes, also with `--control`.
