#!/usr/bin/env python3
"""Deploys a Flink job several times, in fresh JVMs, and compares every pair. It needs adapters/flink/build."""

import argparse
import itertools
import json
import os
import sys
import tempfile
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory) for directory in ("tests/e2e", "adapters/flink")]
from local_cluster import Cluster  # noqa: E402
from local_flink import Flink  # noqa: E402
from slow_service import SlowService  # noqa: E402


def deploy(cluster: Cluster, directory: Path, version: str, factor: int, seconds: int) -> None:
    """`factor` multiplies what the main operator computes, and what it waits for."""
    os.environ["HOLDUP_VERSION"] = version
    with SlowService(0.0015 * factor) as service, Flink(directory / version, cluster.address) as flink:
        flink.set_faults(email_thousands=20 * factor)
        job_id = flink.submit("checkout", "Checkout", flink.faults, service.port, service.port)
        time.sleep(seconds)
        report = cluster.reports("checkout")[-1]
        age = report["window"] - int(report["verdict"].get("incident", report["window"]))
        print(f"{report.get('last_change')}; an incident {age} s old: {report['verdict']['text']}", flush=True)
        flink.cancel(job_id)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("factors", type=int, nargs="*", default=[1, 1, 1, 2, 2], help="each deploy's cost")
    parser.add_argument("--seconds", type=int, default=20, help="for which each runs")
    options = parser.parse_args()
    versions = {f"v{number}-x{factor}": factor for number, factor in enumerate(options.factors, 1)}
    with tempfile.TemporaryDirectory() as directory, Cluster(Path(directory, "cluster")) as cluster:
        for version, factor in versions.items():
            deploy(cluster, Path(directory), version, factor, options.seconds)
        for pair in itertools.combinations(versions, 2):
            changes = json.loads(cluster.run("compare", "--json", *pair).stdout)["changes"]
            print(*pair, [(change["op"], change["what"], change.get("factor")) for change in changes])
        print(cluster.run("compare", next(iter(versions)), version).stdout)


if __name__ == "__main__":
    main()
