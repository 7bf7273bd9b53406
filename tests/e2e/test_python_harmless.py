"""Python programs do the same with the binding as with it turned off."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from conda_forge import conda
from local_cluster import BINARY, ROOT, Cluster, free_ports
from on_and_off import assert_fails_alike

FROM_CHECKOUT = {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": str(BINARY.parent / "libholdup.so.0")}


@pytest.mark.parametrize("newest", [False, True])
@pytest.mark.parametrize("case", ["garbage", "locals", "locals joins-all", "locals audited"])
def test_threads_are_unharmed_by_having_their_stacks_sampled(case: str, newest: bool) -> None:
    environment = os.environ | FROM_CHECKOUT | {"HOLDUP_CLUSTER": f"127.0.0.1:{free_ports(1)}"}
    python = str(conda("python-3.14") / "bin/python") if newest else sys.executable
    command = [python, str(ROOT / "tests/data/python/sampled.py"), *case.split()]
    assert subprocess.check_output(command, env=environment, stderr=subprocess.STDOUT, timeout=60) == b"{True}\n"


def test_output_files_and_status_are_the_same(shared_cluster: Cluster, tmp_path: Path) -> None:
    command = [sys.executable, ROOT / "tests/data/python/ordinary.py"]
    assert_fails_alike(shared_cluster, "ordinary-python", command, tmp_path, FROM_CHECKOUT)


def test_the_sampler_takes_no_signal_that_the_job_has_blocked() -> None:
    program = """
import holdup, os, signal, sys, time
with holdup.Job("blocking", 1, cluster=sys.argv[1], quiet=True) as job, job.worker(0) as worker:
    worker.sample_stacks()
    print(len(signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])))
    os.kill(os.getpid(), signal.SIGUSR1)
    time.sleep(0.3)
    print(signal.sigwait([signal.SIGUSR1]).name)
"""
    command = [sys.executable, "-c", program, f"127.0.0.1:{free_ports(1)}"]
    assert subprocess.check_output(command, env=os.environ | FROM_CHECKOUT, timeout=60) == b"0\nSIGUSR1\n"


def test_a_stack_leaves_the_jobs_collector_nothing_to_find() -> None:
    program = """
import gc, holdup, sys
job = holdup.Job("tidy", 1, cluster=sys.argv[1], quiet=True)
while gc.collect(): pass
job.stack_of(0, sys._getframe())
print(gc.collect())
"""
    command = [sys.executable, "-c", program, f"127.0.0.1:{free_ports(1)}"]
    assert subprocess.check_output(command, env=os.environ | FROM_CHECKOUT, timeout=60) == b"0\n"
