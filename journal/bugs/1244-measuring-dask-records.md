# 1244: short Dask tasks that take many small records ran three times slower

**Found by** a tester of clients, which is a model. 500 tasks with keys of their own, and 100 records each, took 1.1 s alone and 3.9 s under the adapter. 2a8abeb7 hardly slowed them.

**Cause.** Since the adapter measures arguments by itself, it looked every number and text up among up to seven groups of types, module by module. That took 2.8 ms for these records.

**Fix.** Built-in types are compared directly, and first. The same records take 0.3 ms, and twelve kinds of value had the same sizes before and after.

**Test.** `test_measuring_plain_records_takes_few_calls_for_each_value` counted 18,272 calls before the fix, and 1,205 after. The tester's script passed once, on crowded cores, with 1.9 s alone and 3.0 s under the adapter.

**What is left.** Naming a task with a new prefix searches its arguments for callables, which takes 0.6 ms for these records. The rest of the difference was not traced.
