# 316 and 317: the adapters' cost, and what PyTorch's has not run on

Both come from the project's own records, and **both stay open**.

## Spark's 13%

I read the plugin for a task that waits for it, and found none. A task's hooks take two monitors that the sampler holds only briefly, and a new thread opens its files under `/proc`.
Stages' names are sent without waiting, and an executor asks the driver once, as it starts. Nothing was measured again, since the machine had no quiet cores.

A second reading found no such task either. A second try at the benchmark was given up for lack of cores. In its two samples with the plugin, the plugin's threads took 2.3 to 2.5% of a core in the driver, and 1.7 to 1.8% in each executor.

## PyTorch

The segmentation fault of 2.3.1 on Python 3.12 is inside the store's `compare_set`, by which ranks agree on the launch's name. That call works on 2.4.1 with the same Python, and the adapter stays out of 2.3.
The pipeline's hang on 2.7 was not tried.

No GPU could be had in four tries. So the CUDA path has still never run, and nor has its new handling of CUDA graphs and side streams.

## The engines' own tests

A selection of the test files of `distributed` 2026.8.0 ran with and without the adapter for 440 s, which was not long enough to finish them. Of the 622 tests that ran under the adapter, 621 had the same outcome.
`test_as_completed_timeout_sync` wants a first result within 0.5 s, and failed once while a Flink cluster shared the cores. It then passed three times alone under the adapter, with no cluster to record to. The load is the likely cause.

PyTorch's test suite could not be had in a version that the adapter knows. With one rank, the parts of `tests/data/torch/calls.py` on compilers, inputs, profiles, signals and errors gave the same with and without the adapter on 2.4, 2.8 and 2.13.

[Larger parts of both suites](../engines-own-tests.md) were run later.
