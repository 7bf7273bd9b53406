"""More jobs than every peer keeps the reports of."""

import json
import subprocess
import time
from collections import Counter
from pathlib import Path

from local_cluster import BINARY, Cluster, Peer, wait_for

JOBS = [f"job-{number}" for number in range(44)]
STRUCK = JOBS[:4]
RUN_S = 25


def jobs_on_disk(peer: Peer) -> set[str]:
    return {file.name.split("-")[2] for file in (peer.directory / "reports").glob("reports-*")}


def test_a_fleet_loses_nothing_as_a_peer_is_lost_and_its_groups_move(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", 5, ["--segment-bytes", "500MB"]) as cluster:
        start = int(time.time()) + 1
        shape = {"workers": 8, "rate": 1000, "seed": 1, "start": start, "end": start + RUN_S}
        shapes = [
            shape | {"jobs": STRUCK, "faults": ["straggler:worker=5,factor=4,at=8s"]},
            shape | {"jobs": JOBS[len(STRUCK) :], "faults": [], "workers": 4, "rate": 500},
        ]
        with subprocess.Popen(
            [BINARY.with_name("fleet_load")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as load:
            assert load.stdin and load.stdout
            with load.stdin:
                json.dump({"cluster": cluster.address, "credentials": "", "shapes": shapes}, load.stdin)
            cluster.wait_for_report(JOBS[-1])
            lost = cluster.peers.pop()
            lost.kill()
            wait_for(lambda: cluster.run("admin", "remove", lost.address).returncode == 0, "the peer's removal")
            loads = [json.loads(line) for line in load.stdout]
        assert len(loads) == len(JOBS)

        wait_for(lambda: cluster.run("status").stdout.startswith("Healthy"), "the groups to move", 120)
        for one in loads:
            recorded = dict(one["recorded"])
            assert Counter(dict(one["acknowledged"])) == Counter(recorded)
            for peer in cluster.peers:
                wait_for(lambda: peer.reports(one["job"], max(recorded)), "a job's last report")
            served = [wait_for(lambda: peer.report_lines(one["job"]), "a job's reports") for peer in cluster.peers]
            assert all(lines[: len(recorded)] == served[0][: len(recorded)] for lines in served)
            reports = [json.loads(line) for line in served[0]]
            assert all(report["complete"] for report in reports)
            assert {report["window"]: report["events"] for report in reports[: len(recorded)]} == recorded

        wait_for(lambda: sum(len(jobs_on_disk(peer)) for peer in cluster.peers) == 3 * len(JOBS), "three copies")
        for peer in cluster.peers:
            about = ("--cluster", peer.address, "--job", STRUCK[0])
            assert "orker 5" in cluster.run("incidents", *about).stdout
            bundle = tmp_path / f"{peer.directory.name}.bundle"
            exported = cluster.run("export", *about, "--from", start + 10, "--to", start + 12, "--out", bundle)
            assert exported.returncode == 0, exported.stderr
            assert cluster.run("replay", bundle).returncode == 0
        assert f"40 of {len(JOBS)} jobs" in cluster.run("status").stdout
        assert cluster.run("status", "--all-jobs").stdout.count("job-") == len(JOBS)
