# 1842 and 1621: admission misjudged the room

**Found by** a review (`lateness_opens_a_full_cluster.sh`, `renumbered_cores_admit_only_32_jobs.py`), the tester of capacity, and a run on many machines.

**How it showed.** One late job opened a full cluster. A pod with one core's weight on a busy node counted on 16 cores. Under LXCFS a cluster took only 32 jobs. Idle peers refused nine short jobs of ten. Event loops fell behind at a load that was admitted.

**Cause.** Lateness overrode the measured room with a guess. The meter read no weights, and looked for the mask's numbers in `/proc/stat`. A stopped job counted at its full cost.

**Fix.** [No exception raises the room](../admission.md#no-exception-may-raise-the-room). The meter reads weights, and takes a list of cores that starts from 0 and lacks some of the mask's for a renumbered one. [The loop's limit](../a-crowd-at-one-address.md#the-event-loops-limit) is 60%.

**Tests.** `Capacity.MoreLoadOrMoreLateness*`, `Capacity.CountsOnNoMore*`, `Capacity.LeavesTheEventLoop*`, `Gauge.*`, `Demand.*` and `CpuMeters.*`.

**Still open.** On cores that others fill, most of ten short jobs a second are still refused.

**Cost.** Fewer jobs are admitted where the event loop is the limit, and on a busy machine in a group of the default weight.
