"""A pytest plugin by which the tests of Dask's collections, which ask for local schedulers, run on a cluster."""

from collections.abc import Iterator
from typing import Any

import dask.base
import distributed
import pytest


@pytest.fixture(scope="session", autouse=True)
def on_a_cluster() -> Iterator[None]:
    shape: dict[str, Any] = {"processes": False, "n_workers": 2, "threads_per_worker": 1, "dashboard_address": None}
    with distributed.Client(**shape), pytest.MonkeyPatch.context() as patch:
        for name in "sync", "synchronous", "single-threaded", "threads", "threading":
            patch.setitem(dask.base.named_schedulers, name, distributed.get_client().get)
        yield
