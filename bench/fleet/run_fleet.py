#!/usr/bin/env python3
"""Drives many small jobs through a cluster, counts every event, grades every answer, and prints what it cost.

Exits with 1 on a wrong or absent answer, an incomplete or late report, or a lost event.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / part) for part in ("tests/e2e", "bench/load")]
from fleet_grading import count_lost, grade_fleet  # noqa: E402
from fleet_plan import Shape, draw_fleet  # noqa: E402
from grading import Seen  # noqa: E402
from local_cluster import BINARY, Cluster, Json, Peer, make_credentials  # noqa: E402
from usage import Usage  # noqa: E402

SETTLE_S = 15  # for the last reports, after the jobs' end
QUIET_S = 30  # a cluster that has published nothing for so long is not clearing a backlog
JOBS_PER_PROCESS = 200
OWN_STATUS = "/api/v1/status?cell=0"
VIEWS = ("/api/v1/jobs", "/api/v1/status", "/metrics")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--jobs", type=int, default=2000, help="of 8 workers at 1,000 events a second each")
    parser.add_argument(
        "--mixed", action="store_true", help="mixed sizes, jobs that come and go, a flood, and a wide incident"
    )
    parser.add_argument("--duration", type=int, default=30, help="the seconds that are measured")
    parser.add_argument("--ramp", type=int, default=15, help="the seconds before those; jobs start in the first third")
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--peers", type=int, help="in each cell: 6, or 3 if there are several")
    parser.add_argument("--cells", type=int, default=1)
    parser.add_argument("--tls", action="store_true", help="give the cluster credentials")
    parser.add_argument("--kill", action="store_true", help="the last peer, at half time")
    parser.add_argument("--may-refuse", action="store_true", help="a job that the cluster refuses is no failure")
    parser.add_argument("--load-cpus", help="run the jobs on these, as taskset takes them")
    parser.add_argument("--dir", type=Path, help="where the cluster's temporary directory goes")
    parser.add_argument("--json", action="store_true")
    parser.add_argument("up", nargs="*", help="after --, options for holdup up, such as --segment-bytes 1GB")
    return parser.parse_args()


def play(shapes: list[Shape], cluster: Cluster, cpus: str | None) -> list[Json]:
    plan = {
        "cluster": cluster.address,
        "credentials": cluster.environment.get("HOLDUP_CREDENTIALS", ""),
        "shapes": [shape.to_json() for shape in shapes],
    }
    command = [*(("taskset", "-c", cpus) if cpus else ()), str(BINARY.with_name("fleet_load"))]
    done = subprocess.run(command, input=json.dumps(plan), stdout=subprocess.PIPE, text=True, check=True)
    return [json.loads(line) for line in done.stdout.splitlines()]


def follow(peer: Peer, answers: dict[str, list[Seen]]) -> None:
    for answer in peer.events("/api/v1/answers"):
        answers[answer["job"]].append(Seen(time.time(), answer))


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def time_view(peer: Peer, path: str) -> str:
    began = time.monotonic()
    reply = peer.get(path)
    return f"{time.monotonic() - began:.2f} s, {len(reply.body) // 1000} kB" if reply.status == 200 else str(reply)


def measure_peers(cluster: Cluster, steady: range, kill: bool) -> Json:
    sleep_until(steady.start)
    usage = Usage(cluster.peers)
    sleep_until(steady.start + len(steady) / 2)
    usage.sample()
    if kill:
        cluster.peers[-1].kill()
    sleep_until(steady.stop - 1)
    usage.sample()
    return usage.figures() | {path: time_view(cluster.peers[0], path) for path in VIEWS}


def count_published(cluster: Cluster) -> int:
    replies = [peer.get(OWN_STATUS) for peer in cluster.peers if peer.pid]
    return sum(reply.json()["counters"]["reports_published"] for reply in replies if reply.status == 200)


def read_counts(cluster: Cluster, answers: dict[str, list[Seen]], loads: dict[str, Json]) -> dict[str, dict[int, int]]:
    """The events in each report, by job and window.

    A reader that falls behind loses its stream, so what seems lost is looked up for as long as a backlog is clearing.
    """
    counts = {job: {one.report["window"]: one.report["events"] for one in answers[job]} for job in loads}
    published, deadline = 0, time.time() + QUIET_S
    while (lacking := [job for job in loads if count_lost(counts[job], loads[job])]) and time.time() < deadline:
        time.sleep(1)
        if (now_published := count_published(cluster)) > published:
            published, deadline = now_published, time.time() + QUIET_S
            continue
        for job in lacking:
            counts[job] |= {report["window"]: report["events"] for report in cluster.peers[0].reports(job)}
    return counts


def measure(options: argparse.Namespace, cluster: Cluster) -> Json:
    first = int(time.time()) + 2 + options.ramp
    steady = range(first, first + options.duration)
    shapes = draw_fleet(options.jobs, options.mixed, steady, options.ramp, options.seed)
    answers: dict[str, list[Seen]] = defaultdict(list)
    threading.Thread(target=follow, args=(cluster.peers[0], answers), daemon=True).start()
    parts = [[shapes[-1]]] if options.mixed else []  # the flood has a process to itself
    processes = -(-options.jobs // JOBS_PER_PROCESS)
    parts += [shapes[: len(shapes) - options.mixed][part::processes] for part in range(processes)]
    with ThreadPoolExecutor(len(parts)) as pool:
        playing = [pool.submit(play, part, cluster, options.load_cpus) for part in parts]
        figures = measure_peers(cluster, steady, options.kill)
        loads = {load["job"]: load for part in playing for load in part.result()}

    def has_last_report(job: str) -> bool:
        if not loads[job]["acknowledged"]:
            return True
        return bool(answers[job] and answers[job][-1].report["window"] >= loads[job]["recorded"][-1][0])

    deadline = time.time() + SETTLE_S
    while time.time() < deadline and not all(map(has_last_report, loads)):
        time.sleep(0.2)
    stored = read_counts(cluster, answers, loads)
    statuses = [peer.get(OWN_STATUS).json() for peer in cluster.peers if peer.pid]
    published = sum(status["counters"]["reports_published"] for status in statuses)
    analysed = sum(status["counters"]["windows_analysed"] for status in statuses)
    reports = max(sum(map(len, stored.values())), 1)
    admitted = max(sum(bool(load["acknowledged"]) for load in loads.values()), 1)
    figures |= {
        "cpu_ms_per_job_second": round(1000 * (figures["peer_cores"] + figures["etcd_cores"]) / admitted, 2),
        "settled_after_s": round(time.time() - steady.stop),
        "jobs_by_cell": {status.get("cell", 1): len(status["jobs"]) for status in statuses},
        "peers_ready_at_end": sum(status["ready"] for status in statuses),
        "reports_published": published,
        "analyses_per_report": round(analysed / max(published, 1), 2),
        "disk_bytes_per_report": sum(status["reports"]["bytes"] for status in statuses) // reports,
    }
    return {"seed": options.seed} | figures | grade_fleet(shapes, answers, stored, loads, steady, options.may_refuse)


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    with tempfile.TemporaryDirectory(prefix="holdup-fleet-", dir=options.dir) as directory:
        credentials = make_credentials(Path(directory, "credentials")) if options.tls else None
        peers = options.peers or (6 if options.cells == 1 else 3)
        path = Path(directory, "cluster")
        with Cluster(path, peers, options.up, credentials=credentials, cells=options.cells) as cluster:
            figures = measure(options, cluster)
    if options.json:
        print(json.dumps(figures))
    else:
        for name, value in figures.items():
            print(f"{name:26} {'; '.join(value) or 'none' if isinstance(value, list) else value}")
    return 1 if figures["failures"] else 0


if __name__ == "__main__":
    sys.exit(main())
