#!/usr/bin/env python3
"""What the agent costs a Flink job that is limited by its CPUs.

Each sample starts a fresh Flink on cores of its own: without the agent, with it, or with it and no analyzer.
The three alternate, in an order that rotates. Lanes do this side by side, since one JVM differs from the next by more
than the agent costs, and it takes many samples to see past that.
"""

import argparse
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory) for directory in ("tests/e2e", "adapters/flink")]
from local_cluster import ROOT, Cluster, free_ports  # noqa: E402
from local_flink import PORTS, Flink  # noqa: E402

HASH_ROUNDS = {"trivial": 0, "typical": 2000}
WARM_S, MEASURE_S = 12, 12


def records_per_s(job: str, work: str, agent: str | None, port: int) -> float:
    with tempfile.TemporaryDirectory(prefix="holdup-flink-") as directory:
        progress = Path(directory, "progress")
        with Flink(Path(directory), agent, {"parallelism.default": 2}, port) as flink:
            flink.submit(job, "FlatOut", HASH_ROUNDS[work], progress)
            since_ms = (time.time() + WARM_S) * 1000
            time.sleep(WARM_S + MEASURE_S)
            assert ("holdup: recording" in flink.log("tm-1")) == (agent is not None)
        lines = [tuple(map(int, line.split())) for line in progress.read_text().splitlines()]
    measured = sorted(line for line in lines if line[0] >= since_ms)
    return sum(records for _, records in measured[1:]) / (measured[-1][0] - measured[0][0]) * 1000


def run_lane(
    lane: int, work: str, cores: list[int], rounds: int, agents: dict[str, str | None], port: int
) -> list[dict[str, float]]:
    os.sched_setaffinity(0, cores)  # this thread's, and so its children's
    results = []
    for number in range(rounds):
        shift = (lane // 2 + number) % len(agents)
        order = list(agents)[shift:] + list(agents)[:shift]
        results.append({mode: records_per_s(f"lane-{lane}", work, agents[mode], port) for mode in order})
    return results


def summarize(work: str, rounds: list[dict[str, float]]) -> None:
    for mode in ("off", "on", "down"):
        print(f"{work} {mode}: thousand records/s", *(round(one[mode] / 1000, 1) for one in rounds))
    for mode in ("on", "down"):
        losses = [100 * (1 - one[mode] / one["off"]) for one in rounds]
        error = statistics.stdev(losses) / len(losses) ** 0.5 if len(losses) > 1 else float("nan")
        print(f"{work} {mode}: throughput lost {statistics.mean(losses):.1f}%, standard error {error:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="*", help=f"any of {', '.join(HASH_ROUNDS)}; by default all")
    parser.add_argument("--lanes", type=int, default=6, help="the jobs are dealt out to them")
    parser.add_argument("--lane-cores", type=int, default=4, help="the cores of each lane")
    parser.add_argument("--rounds", type=int, default=6, help="samples of each kind in a lane, 100 s a round")
    parser.add_argument("--port", type=int, help="the first of 16 ports, and 32 more a lane; by default free ones")
    arguments = parser.parse_args()
    jobs = arguments.jobs or list(HASH_ROUNDS)
    if set(jobs) - set(HASH_ROUNDS) or arguments.lanes < len(jobs):
        parser.error("name jobs from the list, and give each a lane")
    works = [jobs[lane % len(jobs)] for lane in range(arguments.lanes)]
    cores = sorted(os.sched_getaffinity(0))
    width = arguments.lane_cores
    if arguments.lanes * width >= len(cores):
        parser.error(f"each lane needs {width} cores and the analyzer one more, and there are {len(cores)}")
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    port = arguments.port or free_ports(16 + arguments.lanes * PORTS)
    by_lane = [cores[lane * width :][:width] for lane in range(arguments.lanes)]
    os.sched_setaffinity(0, cores[arguments.lanes * width :])

    with tempfile.TemporaryDirectory(prefix="holdup-") as directory, socket.socket() as nobody:
        nobody.bind(("127.0.0.1", port + 15))  # it does not listen, so connections are refused
        with Cluster(Path(directory), port=port) as cluster, ThreadPoolExecutor(arguments.lanes) as pool:
            agents = {"off": None, "on": cluster.address, "down": f"127.0.0.1:{port + 15}"}
            lanes = [
                pool.submit(run_lane, lane, works[lane], own, arguments.rounds, agents, port + 16 + lane * PORTS)
                for lane, own in enumerate(by_lane)
            ]
            results = [lane.result() for lane in lanes]
            reports = cluster.reports("lane-0")
    events = statistics.median(report["events"] for report in reports if report["complete"])
    dropping = sum(gap["reason"] == "dropped" for report in reports for gap in report["missing"])
    print(f"the {works[0]} job records {events:.0f} events/s; its reports list {dropping} drops")
    for work in jobs:
        summarize(work, [one for lane, rounds in enumerate(results) if works[lane] == work for one in rounds])


if __name__ == "__main__":
    main()
