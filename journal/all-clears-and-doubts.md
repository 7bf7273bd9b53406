# The false all-clears that were left

All labels are model-labelled. The machine was shared, so the figures are of replays and simulations, but for the three real runs below.

## The problem, and how we knew

The judge said `none` whenever it had no finding. A finding needs evidence that lasts, so each way of being slow to find something was also a way of saying that all was well.
Printing each window's vital signs beside its verdict sorted a dozen bugs into four causes.

| cause | bugs |
|---|---|
| The report had a measurement of the fault, and the all-clear did not look at it. | both traces of a quota, and packet loss under Spark |
| The baseline followed the loss. | 343, 1028 |
| The adapter kept quiet about what it could not yet interpret, or named each turn of the work anew. | 1002, 1121, 348, 1242 |
| Nobody waits for an independent pipeline. | 1350 |

## What each change gained

| change | gain | cost |
|---|---|---|
| A quota is measured by itself, as well as in a process's sum of losses. | With the next change, `user-sql-mild-quota` went from 13 right and 8 all-clears to 18 and 1. | |
| A process that its vital signs make a suspect leaves no all-clear. | `user-etl-slow-host-from-the-start` went from 9 all-clears to 7. | With the next, the drills' healthy seconds with a lead or `unknown` went from 2.7% to 3.0%. |
| So do lost packets in a flat-out job. | The Spark drill's 13 s of `none` are `unknown`, and its 2 graded all-clears are gone. | |
| A flat-out job's rates have a level that never falls. | An 11% loss reads 0.9 for good, where it read 1.0. A loss of 28% over 160 s is `unknown`. | A job whose work really grows dearer is `unknown` until it is accepted. |
| The level of input falls only as far as a trough from which it has returned. | A fetch that halves in half an hour is `unknown`. | So is the first night of a job that tells no backlog, timestamps or latency. |
| `unanswered_ns` | A real Flink job whose service hung from its start was `unknown` within 5 s of its first request, and named the stage. | A service that always takes over 3 s is `unknown` until its first answer. |
| Lost pipelines | A real Flink job of two chains lost a TaskManager. It had a confirmed `silent_worker` after about 20 s, and 49 harmed seconds at the end. | A pipeline that is only cut off from holdup pages too, as a whole job does. |
| Words in Dask's keys | A real job with a new tenant each second slowed fourfold. It had a confirmed `slow_operator` within 4 s. | The ninth and later stages of one function share an operator in their first round. |
| mpi4py's last `MPI_Finalize` waits for `exit`. | A rank that calls `sys.exit(1)` is listed at once. | It runs a little later than it did, after any other `Py_AtExit` function. |

On 700 simulated jobs (`--mixed --tell 50 --first-seed 771000000`) no figure changed. On 100 with `--lasting` from 771010000, one healthy job had two more windows with the wrong health.

## The traced trace

`user-sql-mild-quota` was not lost to the measure of throughput as such. All three TaskManagers wait for a core for about a third of their time, and the throttled one waits less in its runs for being stopped, so its sum of losses hardly stood out.
Its throttling alone is 20 to 27% against 0. The earlier builds had named the stage instead, on a harm that they read from rows.

Neither trace passes its grade.

- In the SQL job's first whole window of the fault, the quota takes 11%, and the job works through more records than in any of the seven before it. That window is `none`, and the next two are `unknown`.
- In the seven windows of the ETL job, the throttled executor has no task yet. The path is in the driver and the other executors, so nothing holds the job up. Those reports said "evenly at its limit" of a driver that ran alone, and now name its stage.

## After the second reading

Another model tried other forms of each cause, and six still said something false.

| form | fix | test |
|---|---|---|
| A doubt beside a standing limit, which most flat-out streams have | The doubt replaces that finding. | `Doubts.OneIsToldInPlaceOf*` |
| Told latency that creeps | It is set beside its first median, unless the load has grown. Under 100 ms of growth it is only told. | `Doubts.LatencyThatGrows*` |
| A pipeline whose only sink is silent | A doubt, as the rates took the sink to have kept its part. | `Doubts.APipelineWhoseOnlySink*` |
| All workers throttled from the start | The all-clear says so, and advises higher quotas. | `Doubts.AJobThatIsThrottled*` |
| Tenants under a partial or a method, and tenants that return | The first are unwrapped. A tenant that returns cannot be told from a stage, so the judge keeps each stage's cost over its turns. On real Dask with 15 tenants in turn, a fourfold slowdown had gone back to all-clears after 8 s. | `dask_names.py`, `Demand.StagesThatComeBack*` |
| mpi4py under an interpreter of another name | The name is that of `/proc/self/exe`. | `test_a_rank_that_raises_*` |

These changed no grade of a trace, no figure of 150 simulated jobs from seed 772000000, and not the drills' 37 healthy seconds of `unknown`. The returning tenants were not run again on real Dask.

Two forms are left. An elastic job that loses a pipeline and tells no backlog says that it has carried on without those workers, and then learns its lower input, as in 344.
An elastic job whose other workers have ended says `none` and "No worker is running" while it still lists one that it had lost.

## Options that were dropped

- **Page for a drift.** State that fills, and data that gets harder, give the same events. A stage whose cost has grown by half is already named.
- **Set the median beside the level.** A job on 24 noisy machines was then not `fine` in 218 of 600 windows, against a bound of 120, since its first half minute had been lucky. The 90th percentile of its last 32 steps is used instead.
- **Hold a job to its outputs' level alone.** Runs that grow with their records drifted. Outputs are now weighted by that growth.
- **Tell a first request's age as `reply_ns`.** The judge would have to guess from its rising that it is no answer. A sign of its own is simpler.
- **Record a Python rank as waiting until it exits.** Then a rank that has left early is never `ended`, and a job that stalls for it is only a lead. That is done only amid an exception, where nothing else is true.

## What the events cannot tell

- **344.** A fetch that is slow and input that is less record the same events without a backlog or timestamps.
- **963.** Its source has no vital signs, so a pause looks like a gap in its input, and its outputs tell no latency. The all-clear said that it rested on "latency", which was the length of a few paths. It now says so.
- **960.** Latency goes from 1 to 2 ms, which the phase of a flush timer does to healthy jobs too. The all-clear now gives the rise.
- **1242 in PySpark.** Before Linux 6.15 a JVM cannot read the status of its parent. `holdup run` can.

## Tests that were replaced

| old | new |
|---|---|
| `test_a_service_that_hangs_from_a_task_managers_first_request_is_late`, an expected failure, wanted a reply's time of over 10 s. | `test_the_wait_for_a_task_managers_first_answer_*` wants the same of the new sign, and `Doubts.RequestsThatHaveNeverBeenAnswered*` wants no all-clear. |
| The case `finally` of `test_a_rank_that_raises_*`, an expected failure, wanted the rank listed while the others go on. | `test_a_rank_that_finalizes_amid_an_exception_*` wants it not ended meanwhile, and listed once it has failed. A rank that catches the same exception must end. This is weaker, as the two cannot be told apart sooner. |
