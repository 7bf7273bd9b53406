#!/usr/bin/env python3
"""Sends a job's events to a running cluster and records what every peer serves, for check.py.

Faults come from elsewhere, and must heal before the run ends. Recorders on several machines can share a job: give them
the same --job, --workers and --rate, and each its own --only. Each measures its clock against the cluster's.
"""

import argparse
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "e2e"))

from recorder import Recorder  # noqa: E402


def worker_range(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", required=True, help="every peer's address, ADDR,ADDR,...")
    parser.add_argument("--credentials", type=Path, help="the peers' directory from `holdup credentials`")
    parser.add_argument("--out", type=Path, required=True, help="a new directory")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--job", default="faults", help="a name that the cluster has not seen")
    parser.add_argument("--workers", type=int, default=8, help="in the whole job")
    parser.add_argument("--only", type=worker_range, help="this recorder's workers, such as 0-3")
    parser.add_argument("--rate", type=int, default=3000, help="mean events a second from each worker")
    parser.add_argument("--processes", type=int, default=2, help="one can send about 15M events a second")
    arguments = parser.parse_args()

    only = arguments.only or range(arguments.workers)
    share = -(-len(only) // arguments.processes)
    with Recorder(arguments.out, arguments.cluster.split(","), arguments.credentials, arguments.job) as recorder:
        for index in range(0, len(only), share):
            recorder.start_source(arguments.workers, only[index:][:share], rate=arguments.rate, queued_percent=25)
        recorder.follow()
        recorder.measure_clock()
        recorder.replay_meanwhile()
        time.sleep(arguments.seconds)
        recorder.finish()


if __name__ == "__main__":
    main()
