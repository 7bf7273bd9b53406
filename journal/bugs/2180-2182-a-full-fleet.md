# 2180 to 2182, and what became of 1841 and 2112

All were found by a model that timed [a full fleet](../a-full-fleet.md), which has the figures.

## 2180: a peer did none of an outage's backlog

**How it showed.** Three peers were restarted together. In two runs one of them sealed and published nothing of the outage's 100 s.
**Cause.** All those windows are in one span, which the first peers to read the ledger plan at once, without any peer that they have yet to hear from. The simulation shows that. The real runs' spans were not kept.
**Fix.** Before a long span, the planner waits 0.4 s for a peer to answer, and a second for it to read the ledger. **Cost:** an outage from which one peer does not return is up to 0.4 s longer.
**Test.** `Fleet.APeerThatIsBackAMomentLate*`.

## 2181: peers that 32 jobs filled never became a fleet

**How it showed.** It is most of what was left of 1841. With 0.15 of a core for each peer, 2,000 jobs arrived beside 30, whose reports were then up to 14 and 29 s late in two runs. With a quarter of a core, today's machine shows nothing.
**Cause.** A cluster became a fleet at its 33rd job, and a fleet's small jobs cost far less. Peers that the 32 assured jobs filled never admitted a 33rd.
**Fix.** A job that waits counts too. In two runs the reports were still 11 s late at the first reading, as in the old runs, and under 2 s late ten seconds later and from then on. **Cost:** such a cluster shards its reports and metrics with 32 jobs in place of 33.
**Test.** `Admission.AClusterThatItsAssuredJobsFill*`.
**Still open of 1841.** That first lateness, of 30 jobs that had just begun on peers too small for them. Newcomers with the 0.6 library were not run again.

## 2182: a few wrong verdicts among thousands of healthy jobs (open)

In 5 of 12 runs of 2,000 jobs, 2 to 24 of about 80,000 verdicts were wrong: in one of six runs of ab6f0911, and in four of six of 0.7.0. They fell on neighbouring jobs, which play the same events. The benchmark does not keep what they said. Two runs of 500 and 900 jobs that all had different events had none in 70,000.

## 2112: uneven peers

The planner now evens out the groups, and `Admission.KeepsTheAdmittedJobsOnTime*` passes at its own seed and at 18 fresh ones. Its count of refused jobs took a job that had just been admitted for refused, and now goes by the jobs that have a place.
**Still open.** At other seeds, `FullCells.LeaveRefusedJobs*` fails at 6 of 36, by one job, and `Admission.KeepsTheBacklogsOfJobs*` at 5 of 36. In the one seed that I read, the latter's fourth job is refused while the first three start.

## 2183: a late answer after a long outage (open)

After an outage of 190 s in a full cluster, one run named a straggler after 6.4 s. The early answer queues behind the backlog's delivery, which takes [all the peers' CPU](../a-full-fleet.md#an-outage).
