# 1005 and 1040: a Dask task's settings hid its larger shard

**Found by** a tester of the clients (a model), with `dask_settings_hide_larger_input`. Each task read its own shard, and got a dict of 16 settings. One shard became four times as large,
and 17 of 30 reports advised restarting its healthy worker.

**Cause.** A task that was given 1 KiB was taken to have been measured whole, so its result was ignored. Since [813](813-dask-sizes-of-texts.md), settings come to that much.

**Fix.** A task's records are the larger of its input and its result, with no threshold. Two other inputs were measured only in part: a dict's values after its tenth, and a collection
that also holds a future. The first 64 parts of an argument now count, and so do such collections.

**Tests.** `test_every_kind_of_work_is_recorded_on_a_local_cluster` counted 12 records for 10 MiB before, and `test_an_argument_with_longer_texts_counts_as_more_input` failed with its two new kinds.
The script now says `skew` in 30 of 30 reports.

**Left, as bug 1040.** One number cannot say which of the two sizes varies. A shared input that is larger than the shard still hides it. So now does a result of constant size that is larger than
the input, which is what this fix costs. I judged that rarer than a task that reads with settings. `test_a_larger_shard_shows_beside_something_constant_that_is_larger_still` is expected to fail.

I rejected three other rules on paper. A higher threshold makes the records fall as an input grows past it. A sum hides nearly as much. Scaling by each worker's first task gives the workers different units.

## 1040, in part

A live job showed the verdict, which had only been inferred. Beside a shared input of 2 MB, or a constant result of that size, one pinned shard grew from 50 to 200 kB. All 60 reports called its healthy worker slow.

**Fix.** A worker follows three parts of each operator's tasks: the largest input, the other inputs, and the result. If they had been steady for four tasks and one grows, the records grow with it, but no more than the task's time has.
All 60 reports now say `skew`. With the same shard and a slow worker, all 60 still name the worker.

Scaling by the part alone would be wrong for the commonest task, whose small result varies with no effect on its work. My first version let a part that had grown long ago excuse a later slowdown, so the shortest time of the larger shard now counts.

A tester (a model) then found a slow worker that was excused by the 9 kB log of retries that it returned (`dask_retry_log_hides_a_slow_worker`). A result now counts in this way only if it was already 32 KiB.
In one of its two runs the tester also saw 12 all-clears beside a throughput of 0.36. Why the judge gave them was not traced.

**Tests.** Four cases of `test_a_shard_that_grows_counts_as_far_as_its_task_takes_longer` fail without the fix. Its other three, and the two tests after it, are controls.

**Cost.** A worker that becomes slow just as a steady part grows is taken to have more work.

**Left.** A worker whose shard was large from its first task has nothing to compare with. That needs sizes from other workers, or two numbers in the format. The expected failure stays.
