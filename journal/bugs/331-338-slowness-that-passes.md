# A restart is advised for a slowness that passes (331, 338, 340)

**Found** in the project's own trials: on 500 rented machines, in random crowds, and with Spark and Dask.

**Cause.** Without vital signs, a slow worker was to be restarted as soon as it was confirmed, even where other machines kept slowing down and recovering. With them, a slow core had to last for 20 windows,
but those were the incident's, which may have begun on another machine. The advice also stood while the job was still slower and the worker had recovered.
And a new executor's first long task was guessed to be a large one, since its records are not known until it ends.

**Fix.** A slow core must itself have been named for 20 windows. So must any slowness with no measured cause, once other machines have been seen to recover. A window that does not bear such a finding out advises no restart.
The task of a worker that has just joined is not taken for large.

**Tests:** `SameWork.WhereMachinesRecoverOneMustStaySlowToBeRestarted` and `WrongKind.AColdWorkersFirstTasksAreNoSkew`. Both failed before the fix. The trials on real machines, Spark and Dask were not run again.

**Cost:** among noisy machines without vital signs, the advice to restart a real straggler comes after 20 s. It is named and confirmed as early as before.
On 1,500 mixed random jobs from seed 81,000,000, spells that advise a needless restart fell from 17 to 8, and `restart_helps` was right in 99.5% of the owed windows, against 99.8%.

**Still open.** The first noisy host of a job has no others to be set beside (`accuracy_open_331_first_noisy_host`). Noisy hosts are still confirmed, as the job does lose time under them.
A round of one task can still be a `skew`.
