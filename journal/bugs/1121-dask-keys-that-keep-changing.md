# 1121: Dask keys that kept changing got all-clears

**Found by** a tester of the clients (a model), with `dask_changing_names_all_clear`. With keys such as `score_12_3`, or a callable object with a date in it, a job at a quarter of its speed got 101 all-clears.

**Cause.** Each prefix was an operator, so no stage had a past. It is the mistake of [1004](1004-spark-text-literals.md) in another adapter.

**Fix.** Prefixes for the same code that differ only in numbers, or in a callable object's text, are a family. Once a worker has seen more than eight of one, they are all one operator.

Dropping every digit would be simpler, but would merge `stage1` with `stage2`.

**My first fix went by the first word alone.** A tester (a model) showed with `dask_families` that a healthy pipeline of twelve stages `step_load_X` and a dearer `step_train` then paged.

**Test.** `test_tasks_whose_keys_keep_changing_share_an_operator` failed before. The script now gives no all-clear in 102 reports.

**Cost.** Over eight unlike stages that differ only in numbers and run one function are now compared with each other, as they are when Dask gives them one prefix.

**Left.** A key with a word that keeps changing, such as a tenant's name, still makes a new operator each time, and so do the first eight of a family. A slowdown then gets all-clears. `test_tasks_whose_keys_name_a_tenant_share_an_operator` is expected to fail.
