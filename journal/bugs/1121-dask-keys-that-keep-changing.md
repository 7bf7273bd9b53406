# 1121: Dask keys that kept changing got all-clears

**Found by** a tester of the clients (a model), with `dask_changing_names_all_clear`. With keys such as `score_12_3`, or a callable object with a date in it, a job at a quarter of its speed got 101 all-clears.

**Cause.** Each prefix was an operator, so no stage had a past. It is the mistake of [1004](1004-spark-text-literals.md) in another adapter.

**Fix.** Prefixes with the same first word and the same code are a family. Once a worker has seen more than eight of one, they are all one operator.

Dropping every digit would be simpler, but would merge `stage1` with `stage2`, and do nothing for a key with a tenant's name. Going by the code alone would merge the many stages that a framework runs through one function.

**Test.** `test_tasks_whose_keys_keep_changing_share_an_operator` failed before. The script now gives no all-clear in 102 reports.

**Cost.** Over eight unlike stages with one first word and one function are now compared with each other, as they are when Dask gives them one prefix.

**Left.** A key whose first word keeps changing, as in `acme_score`, still makes a new operator each time.
