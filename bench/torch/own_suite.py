"""Runs the tests of distributed training that come with PyTorch, on two Gloo ranks.  Usage: own_suite.py -v [TEST...]

It needs PyTorch and `expecttest`. With HOLDUP_CLUSTER set the ranks have the adapter, so run it twice and compare.
The ranks come from a fork server, since importing PyTorch takes longer than most tests.
"""

import multiprocessing
import os
import unittest
from importlib import import_module
from typing import Any

TESTS = "torch.testing._internal.distributed.distributed_test"

os.environ.update(BACKEND="gloo", WORLD_SIZE="2")
tests: Any = import_module(TESTS)


class Suite(tests.TestDistBackend, tests.DistributedTest._DistTestBase):  # type: ignore[misc]
    def setUp(self) -> None:
        super().setUp()
        process = multiprocessing.get_context("forkserver").Process
        self._start_processes(lambda kwargs, **rest: process(kwargs=kwargs | {"variables": dict(os.environ)}, **rest))

    @classmethod
    def _run(cls, *arguments: Any, variables: dict[str, str], **keywords: Any) -> None:
        os.environ.update(variables)
        if "HOLDUP_CLUSTER" in os.environ:
            import_module("holdup.torch._adapter").install("suite")
        super()._run(*arguments, **keywords)


if __name__ == "__main__":
    multiprocessing.set_forkserver_preload([TESTS])
    unittest.main()
