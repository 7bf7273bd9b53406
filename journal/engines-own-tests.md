# Dask's and PyTorch's own tests under the adapters

Both ran once with the adapter and once without it, on three cores that other work kept full. Only the runs with the adapter also had a holdup cluster on those cores, which received their events. No adapter said that it had stopped recording.

## Dask 2026.8.0

`bench/dask/own_suite.py` ran 78 files: most of `distributed/tests`, its shuffle, deployment and plugin tests, and ten of `dask`. Nine of those ten ask for local schedulers, so a plugin sent their work to a cluster.
Tests that are marked as slow were skipped. The adapter and library were those of 2611764b.

| without the adapter | with it | tests |
|---|---|---|
| passed | passed | 3,970 |
| skipped, or expected to fail | the same | 259 |
| failed, or had an error | the same | 22 |
| passed | failed | 10 |
| failed | passed | 1 |

`test_array_core.py` is not counted, as it ended in a segmentation fault on both sides. That and the 22 failures were not traced.

| test that differed | how it failed |
|---|---|
| `test_merge`, two cases | It reached the limit of 30 s. Without the adapter these cases took 21 and 22 s, and another took 25 s. |
| `test_balance_many_workers_2` | It reached that limit too. Its sibling timed out on both sides. |
| `test_crashed_worker_after_shuffle` | It reached that limit too. Whether it was slow or stuck is not known. |
| `test_computations_futures` | It counted several computations, as Dask does if the cluster falls idle between two submissions. |
| `test_last_in_first_out` | It polls every 10 ms for a state that lasts a few tasks of 50 ms. |
| `test_release_semaphore_after_timeout` | A lease of 100 ms had run out. |
| `test_log_remove_worker` | The events of `worker-get-client` differed. By reading, they depend on whether a task starts before its worker is retired. |
| `test_adapt_then_manual`, `test_local_cluster_redundant_kwarg` | They got the warnings of coroutines that other tests had never awaited. Those tests fail on both sides, and the collector decides where the warnings land. |
| `test_asyncprocess.py::test_simple` | Without the adapter, a step took 2.5 s where 2 s are allowed. It starts no cluster. |

These eleven were then run four more times on each side, side by side on quieter cores, with the adapter of 0d7526c5. With the adapter all 44 passed. Without it 42 did, and `test_last_in_first_out` failed twice.

So no difference in results was found. That ten of the eleven went against the adapter is unlikely to be chance. Its cost and its cluster's load both take time from these tests, and the two were not measured apart.
The whole selection was not run again after the changes to operators' names and to records.

## PyTorch 2.13

The repository's `test` folder could not be had in this version. The package itself holds the suite of distributed training, `distributed_test.py`, which `bench/torch/own_suite.py` runs on two Gloo ranks.
`expecttest` could not be installed, so a stand-in of two lines gave the tests `unittest.TestCase` as their base. The suite calls none of the real package's assertions.

Of 285 tests, 90 passed and 195 were skipped, the same ones on both sides. Most of those need CUDA, NCCL or more ranks. The tests of FSDP, the compiler, autograd and data loading were not run.
