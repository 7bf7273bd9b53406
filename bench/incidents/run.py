#!/usr/bin/env python3
"""Runs real jobs on machines of their own, makes real faults happen, and grades holdup's verdicts. It needs root.

Each machine takes one of the last cores that this process may use; the cluster and the database get the rest, or share
if there are none. It exits with 1 if the verdicts miss the goals.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path[1:1] = [
    str(HERE.parents[1] / path) for path in ("tests/e2e", "tests/faults", "adapters/flink", "adapters/mpi")
]
import marks  # noqa: E402
import signs  # noqa: E402
from dues import disturbed  # noqa: E402
from faults import FAULTS  # noqa: E402
from hosts import ISOLATE  # noqa: E402
from lab import Lab  # noqa: E402
from local_cluster import ROOT  # noqa: E402
from machines import cgroups  # noqa: E402
from session import Plan, record  # noqa: E402
from subjects import SUBJECTS, Launch  # noqa: E402

LOADS = ("headroom", "flat-out")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", nargs="+", choices=SUBJECTS, default=list(SUBJECTS))
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=LOADS, help="MPI programs always run flat out")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--seed", type=int, default=1, help="draws the jobs' rates, the victims and the strengths")
    parser.add_argument("--machines", type=int, default=3)
    parser.add_argument("--calm", type=int, default=15, help="seconds of health before each fault")
    parser.add_argument("--seconds", type=int, default=15, help="of each fault")
    parser.add_argument("--attempts", type=int, default=2, help="at a fault, while the hypervisor steals the cores")
    parser.add_argument("--out", type=Path, default=ROOT / "build/incidents/recordings")
    parser.add_argument("--grade", nargs="+", type=Path, metavar="FOLDER", help="only grade these recordings")
    parser.add_argument("--signs", action="store_true", help="also show vital signs: the victim's / the others'")
    parser.add_argument("--inside", nargs=2, help=argparse.SUPPRESS)
    return parser.parse_args()


def record_all(options: argparse.Namespace, directory: str, cgroup_prefix: str) -> Iterator[Path]:
    lab = Lab(Path(directory), sorted(os.sched_getaffinity(0))[-options.machines :], cgroup_prefix)
    plan = Plan(options.out, options.calm, options.seconds, options.attempts)
    for name in options.jobs:
        subject = SUBJECTS[name]
        for load in ["flat-out"] if "mpi" in subject.traits else options.loads:
            job = f"{name}-{load}-{options.seed}"
            faults = [fault for fault in options.faults if FAULTS[fault].needs in {"", load, *subject.traits}]
            faults.sort(key=lambda fault: FAULTS[fault].fatal)
            launch = Launch(lab, job, load == "flat-out", random.Random(job))
            if faults:
                yield from record(subject, launch, faults, plan)


def grade_all(folders: Iterable[Path], show_signs: bool) -> int:
    total: Counter[str] = Counter()
    for folder in folders:
        truth = json.loads((folder / "truth.json").read_text())
        if disturbed(truth):
            print(f"{folder.name:40} not graded: the hypervisor took {truth['steal']:.0%} of a core", flush=True)
            continue
        counts = marks.grade(marks.verdicts_of(folder), truth)
        total += counts
        harm = "throughput {throughput:4.2f} latency {latency:6.2f}".format(**truth["harm"])
        print(f"{folder.name:40} {harm}  {marks.summary(counts)}", flush=True)
        if show_signs:
            print(f"    {signs.summary(signs.measure(folder, truth))}", flush=True)
    print(f"{'all':40} {marks.summary(total)}")
    return 0 if marks.passes(total) else 1


def main() -> int:
    options = parse_options()
    if options.grade or options.inside:
        return grade_all(options.grade or record_all(options, *options.inside), options.signs)
    if len(os.sched_getaffinity(0)) < options.machines:
        sys.exit(f"{options.machines} machines need as many cores")
    subprocess.run([HERE / "build", *options.jobs], check=True)
    prefix = f"holdup-incidents-{os.getpid()}"
    with tempfile.TemporaryDirectory(dir=ROOT / "build") as directory, cgroups(prefix, options.machines):
        return subprocess.run([*ISOLATE, sys.executable, *sys.argv, "--inside", directory, prefix]).returncode


if __name__ == "__main__":
    sys.exit(main())
