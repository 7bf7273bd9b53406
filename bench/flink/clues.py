#!/usr/bin/env python3
"""How often a finding on a live Flink job has the right key, line or service. It needs adapters/flink/build."""

import argparse
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory) for directory in ("tests/e2e", "adapters/flink")]
from local_cluster import Cluster, Json  # noqa: E402
from local_flink import Flink  # noqa: E402
from slow_service import SlowService  # noqa: E402

# The first service always takes most of the job's time, so the commonest stack is often the wrong answer.
USUAL_DELAYS_S = (0.002, 0.0)
PHASES: list[tuple[dict[str, int], tuple[float, float]]] = [
    ({"hot_percent": 35}, USUAL_DELAYS_S),
    ({"hot_percent": 60}, USUAL_DELAYS_S),
    ({"name_thousands": 500}, USUAL_DELAYS_S),
    ({"email_thousands": 500}, USUAL_DELAYS_S),
    ({"coupon_thousands": 500}, USUAL_DELAYS_S),
    ({}, (0.002, 0.002)),
    ({}, (0.006, 0.0)),
]


def show(name: str, verdicts: list[Json]) -> None:
    print(f"{name}: {dict(Counter(verdict['kind'] for verdict in verdicts))}")
    if shares := [verdict["keys"][0]["share"] for verdict in verdicts if verdict.get("keys")]:
        print(f"  {len(shares)} with a key, of {min(shares):.1%} to {max(shares):.1%}")
    for field in ("line", "remote", "frame"):
        print(f"  {field}: {dict(Counter(verdict[field] for verdict in verdicts if field in verdict))}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=15, help="of each fault, and of the rest before it")
    parser.add_argument("--flink", help="its version")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, SlowService(USUAL_DELAYS_S[0]) as first, SlowService(0) as second:
        with Cluster(Path(directory, "cluster")) as cluster:
            with Flink(Path(directory, "flink"), cluster.address, version=options.flink) as flink:
                flink.submit("checkout", "Checkout", flink.faults, first.port, second.port)
                for phase in PHASES:
                    for faults, (first.delay_s, second.delay_s) in ((dict[str, int](), USUAL_DELAYS_S), phase):
                        flink.set_faults(**faults)
                        time.sleep(options.seconds)
                    reports = cluster.reports("checkout", int(time.time()) - options.seconds + 1)
                    show(str(phase), [report["verdict"] for report in reports])


if __name__ == "__main__":
    main()
