#!/usr/bin/env python3
"""Plays the virtual job under both placements in turn at each load, and fails unless they give the same answers."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from local_cluster import BINARY, free_ports  # noqa: E402

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--job", choices=("healthy", "straggler"), default="healthy")
parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
parser.add_argument("--seconds", type=int, default=20)
parser.add_argument("--directory", help="where the peers write")
options = parser.parse_args()

for seed in options.seeds:
    for workers, peers in ((400, 12), (1000, 32)):
        answers = set()
        for placement in ("slice", "worker") if seed % 2 else ("worker", "slice"):
            with tempfile.TemporaryDirectory(dir=options.directory) as disks:
                words = (placement, workers, peers, options.job, seed, options.seconds, disks, free_ports(peers + 1))
                output = subprocess.check_output([str(BINARY.parent / "placement"), *map(str, words)], text=True)
            figures, answer = output.splitlines()
            print(f"{workers} by {placement}: {figures}", flush=True)
            answers.add(answer)
        if len(answers) > 1:
            sys.exit(f"the placements disagree: {answers}")
        print(f"both, {options.job}, seed {seed}: {answers.pop()}", flush=True)
