"""Checks that holdup changes nothing of a program, and keeps none of its secrets."""

import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from local_cluster import Cluster
from slow_service import places_with

SECRET = "swordfish"


def assert_keeps_no_secret(cluster: Cluster, job: str) -> None:
    assert SECRET.encode() not in cluster.peers[0].get("/metrics").body
    assert places_with(SECRET, cluster, job, cluster.directory) == set()


def assert_fails_alike(
    cluster: Cluster, job: str, command: Sequence[object], directory: Path, settings: Mapping[str, str] = {}
) -> None:
    """For a program that writes files, and then fails with the secret that it is given."""
    outcomes = []
    for off in "10":
        (own := directory / f"off-{off}").mkdir()
        environment = {**cluster.environment, **settings, "HOLDUP_DISABLE": off}
        run = subprocess.run([*map(str, command), SECRET], cwd=own, env=environment, capture_output=True, timeout=300)
        files = {path.name: path.read_bytes() for path in own.iterdir()}
        assert run.returncode == 1 and run.stdout and SECRET.encode() in run.stderr and files, run.stderr
        outcomes.append((run.stdout, run.stderr, files))
    assert outcomes[0] == outcomes[1], outcomes
    cluster.wait_for_report(job, lambda report: report["missing"])
    assert_keeps_no_secret(cluster, job)
