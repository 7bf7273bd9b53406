#!/usr/bin/env python3
"""Runs a healthy MPI program, then gives one rank rivals for its core. It prints one JSON object a phase.

It exits with 1 if a restart was advised, an alert would have paged, or the rank was not named within ten seconds.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / directory) for directory in ("tests/e2e", "adapters/mpi")]
from local_cluster import Cluster  # noqa: E402
from local_mpi import Job, lammps, recording  # noqa: E402
from scenes import prepare_hpcc, staged  # noqa: E402
from watch import HEALTHY, Pager, Watch, soak_passes  # noqa: E402

FAULT_S = 25
HPCC_ORDER = 10000


def soak(cluster: Cluster, program: str, cores: list[int], minutes: float, directory: Path) -> bool:
    prepare_hpcc(directory, HPCC_ORDER, len(cores))
    command: list[object] = ["hpcc"] if program == "hpcc" else lammps(60 * minutes + 10 * FAULT_S, len(cores))
    watch, pager = Watch(cluster, program), Pager(cluster)
    watch.phase("healthy", HEALTHY)
    onset = time.time() + 60 * minutes
    while True:  # hpcc is launched again whenever it ends
        with Job(command, cores, recording(program, cluster.address), stdout=subprocess.DEVNULL, cwd=directory) as job:
            try:
                assert job.process.wait(max(onset - time.time(), FAULT_S)) == 0
            except subprocess.TimeoutExpired:
                most_harmed_s = pager.most_harmed_s[program]
                with job.crowded(1):
                    watch.phase("straggler", {"kind": "slow_worker", "worker": 1}, FAULT_S)
                break
    healthy, straggler = watch.grades()
    healthy["most_harmed_s"] = most_harmed_s
    for grade in healthy, straggler:
        print(json.dumps({"job": program} | grade), flush=True)
    cluster.run("export", "--job", program, "--out", directory / f"{program}.bundle", timeout_s=600)
    return soak_passes(healthy, straggler)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", choices=["lammps", "hpcc"])
    parser.add_argument("--minutes", type=float, default=20, help="for how long it is healthy")
    with staged(parser) as (arguments, cores, directory), Cluster(directory / "cluster") as cluster:
        sys.exit(not soak(cluster, arguments.program, cores, arguments.minutes, directory))


if __name__ == "__main__":
    main()
