#!/usr/bin/env python3
"""Records one healthy window of the virtual job at each size, and plays it under both placements in turn."""

import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from local_cluster import BINARY, Cluster, free_ports  # noqa: E402

for workers, peers in ((400, 12), (1000, 32)):
    with tempfile.TemporaryDirectory() as scratch:
        bundle = Path(scratch) / "window.bundle"
        with Cluster(Path(scratch) / "cluster") as cluster:
            cluster.run("synth", "--job", "j", "--virtual", "--workers", workers, "--duration", "3s")
            first = cluster.wait_for_report("j")["window"]
            report = cluster.wait_for_report("j", lambda report: report["window"] == first + 1)
            assert report["complete"]
            cluster.run("export", "--job", "j", "--from", first + 1, "--to", first + 1, "--out", bundle)
        for placement in ("slice", "worker"):
            with tempfile.TemporaryDirectory() as disks:
                arguments = (placement, peers, 10, bundle, disks, free_ports(peers))
                subprocess.run([BINARY.parent / "placement", *map(str, arguments)], check=True)
