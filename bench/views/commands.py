#!/usr/bin/env python3
"""Times every command and HTTP route that reads, on a cluster that holds one finished virtual job.

small   8 workers at 10,000 events/s, for 5 s
sparse  1,000 workers at 1,000 events/s, for 32 s
busy    400 workers at 150,000 events/s, for 3 s
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "e2e"))
from local_cluster import BINARY, Cluster, cpu_seconds, job_path  # noqa: E402

LOADS = {"small": (8, 10_000, 5), "sparse": (1000, 1000, 32), "busy": (400, 150_000, 3)}
COMMANDS = """status
why
why --last 24h
incidents
reports
reports --json
export --out job.bundle
export --workers 3,5 --format perfetto --out two.json
export --format perfetto --out refused.json
export --trace job.bundle --workers 3,5 --format perfetto --out two.json
export --trace job.bundle --format perfetto --out refused.json
export --trace job.bundle --format jsonl --out /dev/null
analyze job.bundle --threads 1 --json
analyze job.bundle --threads 1 --html job.html
replay job.bundle""".splitlines()
ROUTES = ["/", "/metrics", "/readyz", "/api/v1/status", "/api/v1/jobs", "/api/v1/pins"] + [
    job_path("job", resource) for resource in ("latest", "reports", "timeline", "incidents", "pins", "bundle")
]


def run_command(cluster: Cluster, directory: Path, command: str) -> str:
    quiet = subprocess.DEVNULL
    with subprocess.Popen(
        [BINARY, *command.split()], env=cluster.environment, cwd=directory, stdout=quiet, stderr=quiet
    ) as process:
        _, status, usage = os.wait4(process.pid, 0)
    cpu = usage.ru_utime + usage.ru_stime
    return f"own CPU {cpu:6.2f} s  exit {os.waitstatus_to_exitcode(status)}"


def get_route(cluster: Cluster, route: str) -> str:
    reply = cluster.peers[0].get(route, {"Accept-Encoding": "gzip"}, timeout_s=120)
    return f"{len(reply.body):,} bytes  status {reply.status}"


def show(cluster: Cluster, name: str, action: Callable[[], str]) -> None:
    def peers_cpu() -> float:
        return sum(cpu_seconds(peer.pid) for peer in cluster.peers if peer.pid)

    cpu, start = peers_cpu(), time.monotonic()
    result = action()
    print(f"{name:72} {time.monotonic() - start:7.3f} s  peers' CPU {peers_cpu() - cpu:5.2f} s  {result}", flush=True)


def record(cluster: Cluster, load: str, other_rate: int | None) -> None:
    workers, rate, seconds = LOADS[load]
    job = ["--job", "job", "--workers", workers, "--rate", other_rate or rate, "--duration", f"{seconds}s"]
    cluster.run("synth", "--virtual", *job, "--fault", "straggler:worker=5,factor=3").check_returncode()
    cluster.wait_for_report("job", lambda report: all(worker.get("ended") for worker in report["workers"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("load", choices=LOADS)
    parser.add_argument("--rate", type=int, help="another for each worker, if the machine is too small for the load")
    parser.add_argument("--only", default="", help="time only the commands and routes that contain this")
    parser.add_argument("--keep", type=Path, help="a directory for the cluster and the files, which is used again")
    parser.add_argument("--port", type=int, help="the first port; a kept cluster needs the same one each time")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        directory = options.keep or Path(scratch)
        (directory / "cluster" / "cluster.json").unlink(missing_ok=True)
        with Cluster(directory / "cluster", options=["--incident-bytes", "0"], port=options.port) as cluster:
            if not cluster.reports("job"):
                record(cluster, options.load, options.rate)
            reports = cluster.reports("job")
            complete = sum(report["complete"] for report in reports)
            print(f"{sum(report['events'] for report in reports):,} events; {complete} of {len(reports)} reports whole")
            actions = {command: partial(run_command, cluster, directory, command) for command in COMMANDS}
            actions |= {"GET " + route: partial(get_route, cluster, route) for route in ROUTES}
            for name, action in actions.items():
                if options.only in name:
                    show(cluster, name, action)


if __name__ == "__main__":
    main()
