#!/usr/bin/env python3
"""What the library costs an MPI job.

Each sample is a fresh job of four ranks on cores of their own, which their shippers share: without the library, with
it, or with it and no analyzer. The three alternate, in an order that rotates.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory) for directory in ("tests/e2e", "adapters/mpi")]
from local_cluster import ROOT, Cluster, free_ports  # noqa: E402
from local_mpi import Job, build, lammps, recording  # noqa: E402

RANKS, SAMPLE_S = 4, 5
PROGRAMS: dict[str, list[object]] = {
    "lammps": lammps(SAMPLE_S, RANKS),
    "ring_of_20us": [ROOT / "build/mpi_ring", SAMPLE_S, 17000],
    "ring_of_nothing": [ROOT / "build/mpi_ring", SAMPLE_S, 0],
}


def steps_per_s(program: str, cores: list[int], environment: dict[str, str]) -> float:
    output, _ = Job(PROGRAMS[program], cores, environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE).finish()
    if loop := re.search(r"Loop time of (\S+) on \d+ procs for (\d+) steps", output):
        return int(loop[2]) / float(loop[1])
    return float(output.split()[0])


def measure(program: str, cores: list[int], rounds: int, cluster: Cluster) -> None:
    modes: dict[str, dict[str, str]] = {
        "off": {},
        "on": recording(program, cluster.address),
        "down": recording(program, f"127.0.0.1:{free_ports(1)}"),
    }
    samples: dict[str, list[float]] = {mode: [] for mode in modes}
    for number in range(rounds):
        for mode in (list(modes) * 2)[number % 3 :][:3]:
            samples[mode].append(steps_per_s(program, cores, modes[mode]))
    for mode, rates in samples.items():
        print(f"{program} {mode}: steps/s median {statistics.median(rates):.1f}, {min(rates):.1f} to {max(rates):.1f}")
    for mode in ("on", "down"):
        losses = [100 * (1 - rate / off) for rate, off in zip(samples[mode], samples["off"])]
        error = statistics.stdev(losses) / rounds**0.5
        print(f"{program} {mode}: throughput lost {statistics.mean(losses):.1f}%, standard error {error:.1f}")
    reports = cluster.reports(program)
    print(f"{program}: {sum(r['complete'] for r in reports)} of {len(reports)} reports complete,", end=" ")
    print(f"median {statistics.median(r['events'] for r in reports) / RANKS:.0f} events/s a rank", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", help=f"any of {', '.join(PROGRAMS)}; by default all")
    parser.add_argument("--rounds", type=int, default=12, help="samples of each kind, 18 s a round")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= RANKS or arguments.rounds < 2 or set(arguments.programs) - set(PROGRAMS):
        parser.error(f"it needs {RANKS + 1} cores, two rounds, and programs from the list")
    build("holdup", "mpi_ring", packages=["mpi-jobs"])
    os.sched_setaffinity(0, cores[:-RANKS])
    with tempfile.TemporaryDirectory(prefix="holdup-") as directory, Cluster(Path(directory)) as cluster:
        for program in arguments.programs or PROGRAMS:
            measure(program, cores[-RANKS:], arguments.rounds, cluster)


if __name__ == "__main__":
    main()
