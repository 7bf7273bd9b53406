"""A Flink job gives the same results with the agent as without it, and keeps its data to itself."""

from pathlib import Path

import pytest
from local_cluster import Cluster, wait_for
from on_and_off import SECRET, assert_keeps_no_secret
from test_flink import agent  # noqa: F401 (a fixture)
from test_flink_lives import LoneFlink

pytestmark = pytest.mark.xdist_group("flink-harmless")


def test_files_and_statuses_are_the_same(shared_cluster: Cluster, tmp_path: Path) -> None:
    outcomes = []
    for name, address in ("plain", None), ("recorded", shared_cluster.address):
        with LoneFlink(tmp_path / name, address, {"parallelism.default": 2}) as flink:
            flink.run_client("Ordinary", flink.directory / "out", SECRET)
            wait_for(lambda: "'FINISHED'" in str(flink.rest("/jobs")), "the job to finish", 120)
            flink.task_managers[1].terminate()
            status = flink.task_managers[1].wait(60)
        lines = [line for path in flink.directory.glob("out/*/part-*") for line in path.read_text().split()]
        assert len(lines) == 1000
        outcomes.append((sorted(lines), status))
    assert outcomes[0] == outcomes[1]
    shared_cluster.wait_for_report(
        "ordinary-flink", lambda report: report["workers"] and all(row.get("ended") for row in report["workers"])
    )
    assert_keeps_no_secret(shared_cluster, "ordinary-flink")
