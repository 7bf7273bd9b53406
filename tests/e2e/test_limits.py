"""What one job may take of a cluster that it shares."""

import json
import subprocess
from pathlib import Path

from local_cluster import Cluster


def test_a_job_that_overflows_the_disk_budget_costs_another_nothing(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", options=["--segment-bytes", "16MB"]) as cluster:
        synth = ["synth", "--virtual", "--json", "--duration=15s"]
        runaway = cluster.start(*synth, "--job=runaway", "--workers=40", stdout=subprocess.PIPE)
        modest = json.loads(cluster.run(*synth, "--job=modest", "--workers=4", "--rate=2000").stdout)["events"]
        assert modest["acknowledged"] == modest["recorded"]
        cluster.wait_for_report(
            "modest", lambda _: sum(each["events"] for each in cluster.reports("modest")) == modest["recorded"]
        )
        assert all(report["complete"] for report in cluster.reports("modest"))
        turned_away = json.loads(runaway.communicate()[0])["events"]
        assert turned_away["acknowledged"] < turned_away["recorded"] / 2
