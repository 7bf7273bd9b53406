#!/usr/bin/env python3
"""Drives virtual load with a fault through a cluster, checks every report, and prints what it cost.

Exits with 1 on a wrong or absent answer, an incomplete or late report, a lost event, or a load that lost its pace.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from grading import Seen, Truth, grade  # noqa: E402
from local_cluster import BINARY, Cluster, Json  # noqa: E402
from usage import Usage  # noqa: E402

SETTLE_S = 15  # for the last reports, after the job's end


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--rate", type=int, default=150_000, help="events a second from each worker")
    parser.add_argument("--duration", type=int, default=30, help="in seconds")
    parser.add_argument("--fault", default="straggler", choices=[*Truth.FAULTS, "none"], help="from a third of the way")
    parser.add_argument("--peers", type=int, default=3)
    parser.add_argument("--upset", choices=["kill", "pause"], help="the last peer, at half time; a pause lasts 5 s")
    parser.add_argument("--cluster", help="use this cluster, whose costs are then not measured")
    parser.add_argument("--dir", type=Path, help="where the local cluster's temporary directory goes")
    parser.add_argument("--port", type=int, help="the local cluster's first port")
    parser.add_argument("--segment-bytes", default="2GB", help="each peer's disk for raw events")
    parser.add_argument("--json", action="store_true")
    parser.add_argument("synth", nargs="*", help="after --, more options for holdup synth, such as --backlog 3s")
    options = parser.parse_args()
    if options.cluster and options.upset:
        parser.error("--upset needs the local cluster")
    if options.workers < 4 or options.duration < 9:
        parser.error("a verdict needs at least 4 workers and 9 seconds")
    return options


@contextlib.contextmanager
def holdup(*arguments: object) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen([BINARY, *map(str, arguments)], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def upset_peer(how: str, cluster: Cluster) -> None:
    if how == "kill":
        cluster.peers[-1].kill()
        return
    cluster.peers[-1].pause()
    time.sleep(5)
    cluster.peers[-1].resume()


def measure(options: argparse.Namespace, cluster: Cluster | None) -> Json:
    job, start = f"load-{os.getpid()}", int(time.time()) + 2
    truth = Truth.draw(options.fault, options.workers, start, options.duration)
    load = ["--workers", options.workers, "--rate", options.rate, "--duration", options.duration, "--at", start]
    address = cluster.address if cluster else options.cluster
    watched = cluster.peers[0].address if cluster else address  # it is never upset
    seen: list[Seen] = []
    with (
        holdup("reports", "--cluster", watched, "--job", job, "--follow", "--json", "--from", start) as follower,
        holdup(
            "synth", "--cluster", address, "--job", job, "--virtual", "--json", *load, *truth.arguments, *options.synth
        ) as synth,
    ):

        def follow() -> None:
            for line in follower.stdout or ():
                seen.append(Seen(time.time(), json.loads(line)))

        threading.Thread(target=follow, daemon=True).start()
        sleep_until(start + 1)
        if synth.poll() is not None:
            sys.exit("holdup synth did not start")
        usage = Usage(cluster.peers if cluster else [])
        sleep_until(start + options.duration / 2)
        usage.sample()
        if cluster and options.upset:
            upset_peer(options.upset, cluster)
        sleep_until(start + options.duration)
        usage.sample()
        summary = json.loads(synth.communicate()[0])
        deadline = time.time() + SETTLE_S
        while time.time() < deadline and sum(one.report["events"] for one in seen) < summary["events"]["recorded"]:
            time.sleep(0.1)
    return {"fault": truth.spec} | usage.figures() | grade(seen, truth, summary)


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with contextlib.ExitStack() as stack:
        cluster = None
        if not options.cluster:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="holdup-load-", dir=options.dir)))
            up_options = ["--segment-bytes", options.segment_bytes]
            cluster = stack.enter_context(Cluster(directory, options.peers, up_options, options.port))
        figures = measure(options, cluster)
    if options.json:
        print(json.dumps(figures))
    else:
        for name, value in figures.items():
            print(f"{name:26} {'; '.join(value) or 'none' if isinstance(value, list) else value}")
    return 1 if figures["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
