"""Python programs do the same with the binding as with it turned off."""

import os
import subprocess
import sys

import pytest
from conda_forge import conda
from local_cluster import BINARY, ROOT, free_ports

FROM_CHECKOUT = {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": str(BINARY.parent / "libholdup.so.0")}


@pytest.mark.parametrize("newest", [False, True])
@pytest.mark.parametrize("case", ["garbage", "locals", "locals joins-all", "locals audited"])
def test_threads_are_unharmed_by_having_their_stacks_sampled(case: str, newest: bool) -> None:
    environment = os.environ | FROM_CHECKOUT | {"HOLDUP_CLUSTER": f"127.0.0.1:{free_ports(1)}"}
    python = str(conda("python-3.14") / "bin/python") if newest else sys.executable
    command = [python, str(ROOT / "tests/data/python/sampled.py"), *case.split()]
    assert subprocess.check_output(command, env=environment, stderr=subprocess.STDOUT, timeout=60) == b"{True}\n"
