# 2113 to 2121: a second look at the fixes of 0.7.0

Two testers, both models, tried other forms of the bugs that had just been fixed. Most of what they found was caused by those fixes. Their notes and scripts are in [second-look.tar.gz](../unlanded/second-look.tar.gz). Run the scripts from the root of a built checkout.

[2113](2113-a-failed-job-read-as-stopped.md), [2114](2114-killed-between-tasks-and-unnamed-queries.md), [2115](2115-a-coordinator-that-was-only-cut-off.md) and [2116](2116-2094-a-bad-label-and-the-witness.md) have since been fixed.

## Open

| bug | cause | script |
|---|---|---|
| 2117 | In `next_step`, the newcomer makes both survivors show the new certificate while their etcd trusts only the old authority. That is in 0.6.0 too. `may_have_unseen_seals` stays true while a dead peer's record has format 5, and the grace runs out meanwhile. | `rotation_beside_a_dead_member.py`, `upgrade_under_load.py peers=4 dead=12` |
| 2118 | `with_fetches_as_input` turns every outside wait of a caught-up source into a wait for input, and the fix of 1815 then excuses it. Counting a long run as work in `only_lacks_input` changed nothing, as the wait is no run by then. It needs the past to remember in which operator the source reads. | `streams.py only=db-chained` |

## Changed

Each script has passed once since. They have only their scripts, and no test in the gate yet.

| bug | cause and change | script |
|---|---|---|
| 2119 | A side worker's long run counted as `latency`. One that takes no records and puts none out no longer counts where results tell their own latency, nor does a run that goes on putting out. | `streams.py only=refresh`, `blame.py` |
| 2120 | A form of 1870. In a stall's first window only the old silence showed, and having been named once, it counted as recent for good. It must now have been named twice. | `hang_early_in_a_second_*.py` |
| 2121 | A cluster with no credentials warned after two minutes that etcd ran with earlier ones. | `warning_without_credentials.py` |
