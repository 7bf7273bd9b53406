# 624: a deep overload looked like none

**Found by** a tester (`growing_job_never_sheds`). A job grew past its link in two steps, to 1,100,000 events a second. It did not shed, most of its workers were `silent` in every report, and the status was Healthy.

**Cause.** The shedder knew only of what came in time, and the worse the overload, the less does. That mistake was in three places.

| place | what happened | fix |
|---|---|---|
| The weight of a window | A source that lags by the whole grace gets three slices of ten in, so the job seemed too light to watch. | A silent worker's missing segments count like the window's others. One with no segment counts for nothing, as it may not be running. |
| The weight from window to window | In one run the job did begin to shed. Then only 55,000 events a window came in time, so it was no longer watched, and stopped shedding after four reports. | A job that is behind or sheds loses no weight while it has silent workers. |
| The time that deliveries take | Segments that came after their seal were not timed. When all did, the cluster seemed not to be pressed, and gave every slice back. | They are timed too. |

**What failed.** An earlier attempt made only the first change, and was undone when the script still failed. That change alone passed the script once here, so which of the three a run meets is a matter of chance. The third was found by the test of the second.

**Tests.** `Weight.CountsWhatASilentWorkerFailedToDeliver` was the expected failure. `Overload.ThatLetsNothingInForAWhileDoesNotMakeTheJobSeemLight` fails without either of the other two changes. The script and its control passed with the first two, and the script with all three.
Seed 13 of `--fleet --overload` failed with all three, as jobs began to shed after the overload's end. It passed once the fixes of 449 and 721 and the ordering of the simulated links were merged. Which of those it needed was not traced.

**Cost.** A job that really shrinks while it is behind and has a silent worker keeps its old weight until it has caught up or that worker expires. Meanwhile it may shed though it is light.

**Left.** The job is only watched from its second step, when its sources already lag by 6 s, and that lag is taken for the backlog of an outage. So it sheds about 20 s after the step. In that run reports were up to 24 s late, and prompt again 40 s after the step.
