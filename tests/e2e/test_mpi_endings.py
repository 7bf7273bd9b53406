"""Reports agree with the launcher on whether an MPI job has failed."""

import os
import subprocess
from pathlib import Path

import pytest
from endings import HOLDUP_RUN
from local_cluster import Cluster
from local_mpi import SETTINGS, build, recording
from mpi_bench import ON_THIS_MACHINE, OPEN_MPI, Bench

pytestmark = pytest.mark.xdist_group("mpi")
LAUNCHERS: dict[str, list[str]] = {
    "mpirun": [*OPEN_MPI, "-n", "2", *HOLDUP_RUN],
    "allowed": [*OPEN_MPI, "--mca", "orte_allowed_exit_without_sync", "true", "-n", "1"],
    "none": [],
}


@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_an_exit_without_finalize_is_a_failure_where_the_launcher_says_so(
    shared_cluster: Cluster, tmp_path: Path, launcher: str
) -> None:
    build()
    bench = Bench(shared_cluster, tmp_path)
    bench.compile("mpicc.openmpi", "unfinalized.c", "-o", "unfinalized")
    environment = os.environ | SETTINGS | ON_THIS_MACHINE | recording(bench.job, shared_cluster.address)
    command = ["timeout", "-k", "5", "100", *LAUNCHERS[launcher], "./unfinalized"]
    has_failed = subprocess.run(command, env=environment, cwd=tmp_path).returncode != 0
    assert has_failed == (launcher == "mpirun")
    if has_failed:
        shared_cluster.wait_for_report(
            bench.job,
            lambda each: {"worker": 1, "reason": "silent"} in each["missing"]
            and any(entry.get("terminated") for entry in each["missing"]),
            30,
        )
        assert not any(row.get("ended") for each in shared_cluster.reports(bench.job) for row in each["workers"])
    else:
        shared_cluster.wait_for_report(bench.job, lambda each: any(row.get("ended") for row in each["workers"]))
