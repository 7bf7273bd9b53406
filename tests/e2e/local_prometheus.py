"""A real Prometheus that scrapes a local cluster, with holdup's alert rules."""

import contextlib
import json
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from local_cluster import ROOT, Cluster, Json, free_ports

RULES = ROOT / "deploy/prometheus/rules.yml"


@contextlib.contextmanager
def scraping(cluster: Cluster, directory: Path) -> Iterator[str]:
    """Gives its address."""
    targets = [peer.url.removeprefix("http://") for peer in cluster.peers]
    settings = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES)],
        "scrape_configs": [{"job_name": "holdup", "static_configs": [{"targets": targets}]}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(settings))
    address = f"127.0.0.1:{free_ports(1)}"
    options = ("--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address={address}")
    with subprocess.Popen(["prometheus", *options], cwd=directory) as server:
        try:
            yield address
        finally:
            server.kill()


def ask(prometheus: str, query: str) -> list[Json]:
    """Nothing if it does not answer yet."""
    url = f"http://{prometheus}/api/v1/query?query={urllib.parse.quote(query)}"
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as reply:
            return list(json.load(reply)["data"]["result"])
    except OSError:
        return []
