#!/usr/bin/python3
"""How often a real Prometheus, with the shipped rules, pages for each of several jobs on two running clusters.

It takes four minutes. On the way the first cluster loses a peer, and the second all of them. It exits with 1 unless
every harmed job and the dead cluster paged once, and nothing else did.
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
from local_cluster import ROOT, Cluster, Json, free_ports  # noqa: E402

SMALL_JOB = ("--virtual", "--workers", 8, "--rate", 5000)
SECONDS, ONSET, PEER_LOST, LIFE = 230, 30, 120, 6
RUN_ENDS, RELAUNCHES = 105, (132, 205)  # the first relaunch is inside the spell of harm, and the second after it
STRAGGLER = "straggler:worker={},factor=4,at={}s,until={}s"
FAULTS: dict[str, list[str]] = {
    "healthy": [],
    "standing": ["skew:worker=3,factor=4"],
    "straggler": [STRAGGLER.format(5, ONSET, ONSET + 130)],
    "shifting": [STRAGGLER.format(turn, ONSET + 25 * turn, ONSET + 25 * (turn + 1)) for turn in range(6)],
    "crashed": [],
    "ended": [],
    "relaunched": [STRAGGLER.format(2, ONSET, SECONDS)],
}
HARMED = ("straggler", "shifting", "crashed", "restarting", "relaunched")
PAGES = [*(f"holdup {job}" for job in HARMED), "holdup-2 healthy", "holdup-2 HoldupAbsent"]


def firing(port: int) -> dict[str, dict[str, str]]:
    """The labels and annotations of each critical alert that is firing, by its identity."""
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/alerts") as response:
        alerts = json.load(response)["data"]["alerts"]
    return {
        json.dumps([alert["labels"], alert["activeAt"]]): alert["labels"] | alert["annotations"]
        for alert in alerts
        if alert["state"] == "firing" and alert["labels"]["severity"] == "critical"
    }


def subject(alert: dict[str, str]) -> str:
    return f"{alert.get('job')} {alert.get('job_name', alert['alertname'])}"


def play(cluster: Cluster, other: Cluster, port: int) -> list[str]:
    """The subject of each page. The other cluster's job is harmed, and has the name of one here that is not."""
    other.start("synth", "--job", "healthy", *SMALL_JOB, "--fault", STRAGGLER.format(1, ONSET, SECONDS))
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
        if second in (RUN_ENDS, RELAUNCHES[0] + 20):
            jobs["relaunched"].terminate()
        if second in RELAUNCHES:
            jobs["relaunched"] = cluster.start("synth", "--job", "relaunched", *SMALL_JOB, "--delay=4s")
        if second == PEER_LOST:
            for peer in (cluster.peers[0], *other.peers):
                peer.kill()
        now = firing(port) if second >= ONSET else {}
        for identity in now.keys() - before.keys():
            print(f"{second:3} s  paged for {subject(now[identity])}: {now[identity]['summary']}", flush=True)
            pages.append(subject(now[identity]))
        for identity in before.keys() - now.keys():
            print(f"{second:3} s  resolved: {subject(before[identity])}", flush=True)
        before = now
    return pages


def scraping(name: str, cluster: Cluster) -> Json:
    targets = [peer.url.removeprefix("http://") for peer in cluster.peers]
    return {"job_name": name, "static_configs": [{"targets": targets}]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, help="where the temporary directory goes")
    with (
        tempfile.TemporaryDirectory(dir=parser.parse_args().dir) as name,
        Cluster(Path(name) / "cluster") as cluster,
        Cluster(Path(name) / "other") as other,
    ):
        settings = {
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [str(ROOT / "deploy/prometheus/rules.yml")],
            "scrape_configs": [scraping("holdup", cluster), scraping("holdup-2", other)],
        }
        (Path(name) / "prometheus.yml").write_text(json.dumps(settings))
        port = free_ports(1)
        options = [f"--web.listen-address=127.0.0.1:{port}", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        with subprocess.Popen(["prometheus", *options, "--log.level=warn"], cwd=name) as prometheus:
            try:
                pages = play(cluster, other, port)
            finally:
                prometheus.terminate()
    print(f"paged:    {sorted(pages)}\nexpected: {sorted(PAGES)}")
    return int(sorted(pages) != sorted(PAGES))


if __name__ == "__main__":
    sys.exit(main())
