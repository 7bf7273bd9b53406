# 469 and 470: the Dask adapter used the job's random numbers, and sent a password

**Found by** a reader of Dask's source and a tester of the connectors, both models.

## Random numbers

Seeded samples differed under the adapter (`engines/dask_uses_up_random_numbers`). It measured a task's arguments with Dask's `sizeof`, which samples lists
with `random` and object columns with NumPy's generator, and calls the job's own `__sizeof__`.

It now measures only exact built-in, NumPy and pandas types, and samples a list at even steps. The cost is accuracy: a frame that is passed as an argument counts
8 bytes a cell, however long its strings are. `test_results_and_random_numbers_are_the_same` failed before the fix.

## A callable's text

A password in a field of a callable dataclass reached reports, exports, metrics and the peers' files (`engines/dask_callable_repr_leaks`). The operator was the
prefix of the task's key, and Dask makes that from `str` of any callable that has no `__name__`.

Cutting the prefix at its first bracket would not do, as an object's text can be one plain word. So the adapter looks through the first task of each prefix for such
an object, also inside partials, fused tasks and collections, and then uses its class's name. A prefix that is not a plain word gives way to the function's name.

`test_no_secret_is_in_a_report_an_export_a_metric_or_a_stored_file` failed before the fix, and also with my first fix. Dask leaves an alias under the key of a task
that it has fused, and that has the text with no callable. Such tasks are now called `alias`, and constants `datanode`.

A tester of the fix (a model) found that two named stages which were both handed one model got its class's name, so a healthy worker was accused. The arguments of a job's own function now have
no say, and a name that replaces a prefix carries one byte of that prefix's checksum.

A key that the user makes of plain words is still sent, as it cannot be told from a label.
