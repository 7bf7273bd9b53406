#!/usr/bin/env python3
"""Runs four healthy Flink jobs side by side, then gives each a straggler. It prints one JSON object a job and phase.

It exits with 1 if a restart was advised, an alert would have paged, or a straggler was not named within ten seconds.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory) for directory in ("tests/e2e", "adapters/flink")]
from local_cluster import ROOT, Cluster  # noqa: E402
from local_flink import Flink  # noqa: E402
from watch import HEALTHY, Pager, Watch, soak_passes  # noqa: E402

FAULT_S = 25
# Each job's class, a word from the name of the vertex that can be slowed, and its arguments.
JOBS = {
    "fraud": ["FraudScoring", "enrich"],
    "shipments": ["Shipments", "weigh", "keyed"],
    "sql-join": ["SqlJoin", "Join"],
    "sql-windows": ["SqlWindows", "Join"],
}


def soak(cluster: Cluster, flink: Flink, minutes: float, directory: Path) -> bool:
    watches, stragglers, pager = {}, {}, Pager(cluster)
    for name, (main, word, *arguments) in JOBS.items():
        watches[name] = Watch(cluster, name)
        watches[name].phase("healthy", HEALTHY)
        vertices = flink.vertices(flink.submit(name, main, flink.faults, *arguments))
        (stragglers[name],) = [f"{vertex['name']} (2/4)" for vertex in vertices if word in vertex["name"]]
    time.sleep(60 * minutes)
    most_harmed_s, passed = dict(pager.most_harmed_s), True
    flink.set_faults(slow_subtask=1)
    for name, watch in watches.items():
        watch.phase("straggler", {"kind": "slow_worker", "name": stragglers[name]})
    time.sleep(FAULT_S)
    for watch in watches.values():
        watch.phase("over", HEALTHY)
    for name, watch in watches.items():
        healthy, straggler, _ = watch.grades()
        healthy["most_harmed_s"] = most_harmed_s[name]
        passed &= soak_passes(healthy, straggler)
        for grade in healthy, straggler:
            print(json.dumps({"job": name} | grade), flush=True)
        cluster.run("export", "--job", name, "--format", "bundle", "--out", directory / f"{name}.bundle")
    return passed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=20, help="for how long the jobs are healthy")
    parser.add_argument("--keep", type=Path, help="a new directory in which to keep logs and events")
    arguments = parser.parse_args()
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    with tempfile.TemporaryDirectory(prefix="holdup-flink-") as scratch:
        directory = arguments.keep or Path(scratch)
        with Cluster(directory / "cluster") as cluster:
            with Flink(directory / "flink", cluster.address, {"taskmanager.numberOfTaskSlots": 8}) as flink:
                sys.exit(not soak(cluster, flink, arguments.minutes, directory))


if __name__ == "__main__":
    main()
