# 760: the Python binding left garbage that a job could count

**Found by** the fixer (a model), who ran PyTorch's own tests under the adapter. They are those of 2.6.0, from Debian's source package, on the CPU with one Gloo rank and no cluster to record to.

About 1,200 tests ran: `test_autograd.py`, `test_serialization.py`, five files of `nn/`, Dynamo's tests of modules and hooks, and three of its tests of optimizers. Eighty failed.
Seventy-nine of those fail without the adapter too, sixty of them only after the other tests of their file.

The one that differed was `test_load_state_dict_ref_cycle`, which expects a collection to find nothing.

**Cause.** Sending a stack made two `ctypes` array types. Those are cycles, and `ctypes` holds them only weakly, so they were made again after each collection.

**Fix.** The binding keeps them, at the cost of one type for each depth of stack. `test_a_stack_leaves_the_jobs_collector_nothing_to_find` failed before, and PyTorch's test now passes.

**Not run.** There were no cores for PyTorch's tests of distribution, profiling, `fx` and TorchScript, or for more of Dask's than [were run before](316-317-adapters-cost-and-cuda.md).
Six more tries for a GPU gave no result, so the CUDA path has still never run.
