# 467 and 468: the PyTorch adapter crashed scripts, and changed their graphs

**Found by** testers of the connectors and a reader of PyTorch's source, all models. The test of every row is `test_results_graphs_pickles_and_tracebacks_are_the_same`,
which runs the named part of `tests/data/torch/calls.py` with and without the adapter.

| how it showed | cause | fix | part |
|---|---|---|---|
| `torch.profiler` with stacks raised `AttributeError` (`engines/torch_profiler_crashes_script`). | The profiler takes every frame of the code of `Module.__call__` for a module's, and reads its `self`. All the adapter's wrappers shared that code. | Modules have a wrapper of their own, whose `self` is the module. | `scripts_and_profiles` |
| A lazy mapping as input crashed the script, or changed its loss (`engines/torch_lazy_input_crashes_script`). | Counting records read any `Mapping`, and called a tensor's own methods. | It reads only the storage of built-in containers and of `UserDict`. Observers run with `__torch_function__` off, so no subclass or mode sees them. | `inputs_with_code` |
| TorchScript that calls `torch.save` did not compile (`engines/torch_script_with_save_fails`). | TorchScript knows that function by identity. | It stays, and the two functions that do its work are watched. Registering the wrapper with TorchScript would have mended only one table. | `scripts_and_profiles` |
| With `work.wait()` in compiled code, graphs were lost and the weights differed (`cuda/compiled_wait_changes_results`). | The compiler traced the adapter's descriptor, failed in it, and gave up the whole function. | While it is traced, the descriptor gives a method of the same C++ kind as the original, so the graph breaks at the call as before. The wait is still recorded. | `compilers` |
| A signal's handler that raised `SystemExit` or `KeyboardInterrupt` was ignored if the signal came during a collection. I found this by reading, and then showed it. | The handler ran in the adapter's callback for the collector, which swallows exceptions. The Dask adapter had such a callback too. | The collector calls the library directly, with no bytecode. | `signals` |

Before the fixes, `compilers`, `inputs_with_code` and `signals` differed, and `scripts_and_profiles` failed at its script, ahead of its profile.
`inputs_with_code` also showed that `isinstance` runs a proxy's `__class__`, which I had not expected to matter.

On AMD's GPUs the adapter would have turned itself off, as it loaded NVIDIA's driver. They are now timed by the host (`test_an_amd_device_is_timed_by_the_host`, against a model of PyTorch; no such GPU was tried).

**Cost.** A model whose input is a mapping of another kind has no records. The phase `checkpoint` no longer includes opening and closing the file.
Dask's pauses now include the collections of young generations.
