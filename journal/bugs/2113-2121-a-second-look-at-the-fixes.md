# 2113 to 2121: a second look at the fixes of 0.7.0

Two testers, both models, tried other forms of the bugs that had just been fixed. Most of what they found was caused by those fixes. Their notes and scripts are in [second-look.tar.gz](../unlanded/second-look.tar.gz). Run the scripts from the root of a built checkout.

[2113](2113-a-failed-job-read-as-stopped.md), [2114](2114-killed-between-tasks-and-unnamed-queries.md), [2115](2115-a-coordinator-that-was-only-cut-off.md) and [2116](2116-2094-a-bad-label-and-the-witness.md) have since been fixed.

## Changed

Each script has passed once since. [2117](2117-a-rotation-or-an-upgrade-beside-a-dead-peer.md) and [2118](2118-a-consumer-that-hangs-on-its-database.md) have files of their own. The gate has `FinishedWork.ALongRunThatNoRecordWaitsFor*` for 2119, and `Renewals.AMemberWithNoCredentials*` for 2121.

| bug | cause and change | script |
|---|---|---|
| 2119 | A side worker's long run counted as `latency`. One that takes no records and puts none out no longer counts where results tell their own latency, nor does a run that goes on putting out. | `streams.py only=refresh`, `blame.py` |
| 2120 | A form of 1870. In a stall's first window only the old silence showed, and having been named once, it counted as recent for good. Asking that it be named twice [was not enough](2120-an-old-silence-takes-a-stall.md), and it has a gate test now. | `hang_early_in_a_second_*.py` |
| 2121 | A cluster with no credentials warned after two minutes that etcd ran with earlier ones. | `warning_without_credentials.py` |
