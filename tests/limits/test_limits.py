"""What one job may take of a cluster that it shares."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, Cluster


def test_a_job_that_overflows_the_disk_budget_costs_another_nothing(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", options=["--segment-bytes", "16MB"]) as cluster:
        synth = ["synth", "--virtual", "--json", "--duration=15s"]
        runaway = cluster.start(*synth, "--job=runaway", "--workers=40", stdout=subprocess.PIPE)
        modest = json.loads(cluster.run(*synth, "--job=modest", "--workers=4", "--rate=2000").stdout)["events"]
        assert modest["acknowledged"] == modest["recorded"], modest
        cluster.wait_for_report(
            "modest", lambda _: sum(each["events"] for each in cluster.reports("modest")) == modest["recorded"]
        )
        assert all(report["complete"] for report in cluster.reports("modest"))
        turned_away = json.loads(runaway.communicate()[0])["events"]
        assert turned_away["acknowledged"] < turned_away["recorded"] / 2


@pytest.mark.parametrize("holders", [2, 3])
def test_a_slice_past_the_limit_is_refused_before_it_is_acknowledged(tmp_path: Path, holders: int, live: bool) -> None:
    with Cluster(tmp_path / "cluster") as cluster:
        for peer in cluster.peers[holders:]:
            peer.kill()
        output = subprocess.check_output(BINARY.with_name("limits_flood"), env=cluster.environment, timeout=120)
        acknowledged, refused = map(int, output.split()[:2])
        assert acknowledged + refused == 72_000_000
        report = cluster.wait_for_report("flood")
        lacking = 72 - report["events"] // 1_000_000
        assert acknowledged <= report["events"] and len(report["missing"]) >= lacking
        for peer in cluster.peers[:holders]:
            stored = re.findall(rb"^holdup_events_stored_total (\d+)$", peer.get("/metrics").body, re.MULTILINE)
            assert int(stored[0]) <= 2**26
    # Two holders acknowledge each segment. SliceLimit.* in tests/peer reaches the ceiling of three.
    assert acknowledged <= 2**26 * holders // 2
    if live:  # all of it must arrive within the grace
        assert acknowledged >= 67_000_000 and len(report["missing"]) == lacking
