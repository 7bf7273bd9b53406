#!/usr/bin/python3
"""How often a real Prometheus, with the shipped rules, pages for each of several jobs on a running cluster.

It takes four minutes, loses a peer on the way, and exits with 1 unless every harmed job paged once and no other did.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from local_cluster import ROOT, Cluster, free_ports  # noqa: E402

SMALL_JOB = ("--virtual", "--workers", 8, "--rate", 5000)
SECONDS, ONSET, PEER_LOST, LIFE = 230, 30, 120, 6
STRAGGLER = "straggler:worker={},factor=4,at={}s,until={}s"
FAULTS: dict[str, list[str]] = {
    "healthy": [],
    "standing": ["skew:worker=3,factor=4"],
    "straggler": [STRAGGLER.format(5, ONSET, ONSET + 130)],
    "shifting": [STRAGGLER.format(turn, ONSET + 25 * turn, ONSET + 25 * (turn + 1)) for turn in range(6)],
    "crashed": [],
    "ended": [],
}
PAGES = {"healthy": 0, "standing": 0, "ended": 0, "straggler": 1, "shifting": 1, "crashed": 1, "restarting": 1}


def firing(port: int) -> dict[str, dict[str, str]]:
    """The labels and annotations of each critical alert that is firing, by its identity."""
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/alerts") as response:
        alerts = json.load(response)["data"]["alerts"]
    return {
        json.dumps([alert["labels"], alert["activeAt"]]): alert["labels"] | alert["annotations"]
        for alert in alerts
        if alert["state"] == "firing" and alert["labels"]["severity"] == "critical"
    }


def play(cluster: Cluster, port: int) -> list[str]:
    """The job of each page."""
    jobs = {
        name: cluster.start("synth", "--job", name, *SMALL_JOB, *(f"--fault={fault}" for fault in faults))
        for name, faults in FAULTS.items()
    }
    start, pages = time.time(), []
    before: dict[str, dict[str, str]] = {}
    for second in range(SECONDS):
        time.sleep(max(start + second + 1 - time.time(), 0))
        if second % LIFE == 0:
            jobs["restarting"] = cluster.start("synth", "--job", "restarting", *SMALL_JOB)
        if second % LIFE == LIFE - 2:
            jobs["restarting"].kill()
        if second == ONSET:
            jobs["crashed"].kill()
            jobs["ended"].terminate()
        if second == PEER_LOST:
            cluster.peers[0].kill()
        now = firing(port) if second >= ONSET else {}
        for identity in now.keys() - before.keys():
            print(f"{second:3} s  paged: {now[identity]['summary']}", flush=True)
            pages.append(now[identity].get("job_name", ""))
        for identity in before.keys() - now.keys():
            print(f"{second:3} s  resolved: {before[identity].get('job_name')}", flush=True)
        before = now
    return pages


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, help="where the temporary directory goes")
    with tempfile.TemporaryDirectory(dir=parser.parse_args().dir) as name, Cluster(Path(name) / "cluster") as cluster:
        targets = [peer.url.removeprefix("http://") for peer in cluster.peers]
        settings = {
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [str(ROOT / "deploy/prometheus/rules.yml")],
            "scrape_configs": [{"job_name": "holdup", "static_configs": [{"targets": targets}]}],
        }
        (Path(name) / "prometheus.yml").write_text(json.dumps(settings))
        port = free_ports(1)
        options = [f"--web.listen-address=127.0.0.1:{port}", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        with subprocess.Popen(["prometheus", *options, "--log.level=warn"], cwd=name) as prometheus:
            try:
                pages = play(cluster, port)
            finally:
                prometheus.terminate()
    for job, expected in PAGES.items():
        print(f"{job:12} {pages.count(job)} pages, of {expected} expected")
    return int(sorted(pages) != sorted(job for job, expected in PAGES.items() if expected))


if __name__ == "__main__":
    sys.exit(main())
