#!/usr/bin/env python3
"""Runs real programs on real engines, injects real faults, and grades holdup's answers by fault. It needs root.

A run is one program under one load. It takes four cores, and runs go side by side if there are more. The exit status is
0 if every goal is met, 1 if one is missed, and 2 if a run failed. bench/drills/README.md has the method.
"""

import argparse
import contextlib
import os
import queue
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Generator, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path
from random import Random

ROOT = Path(__file__).resolve().parents[2]
ADAPTERS = [f"adapters/{name}" for name in ("dask", "flink", "spark", "torch")]
sys.path[1:1] = [str(ROOT / path) for path in ("bench/incidents", "tests/e2e", "tests/faults", *ADAPTERS)]
# The modules below find the build through HOLDUP_BIN as they are imported.
BUILD = argparse.ArgumentParser(add_help=False)
BUILD.add_argument("--build", type=Path, help="another checkout's build directory, with its program and adapters")
if other_build := BUILD.parse_known_args()[0].build:
    os.environ["HOLDUP_BIN"] = str(other_build.resolve() / "holdup")
import program as programs  # noqa: E402
import scoring  # noqa: E402
from engines import ENGINES, Launch  # noqa: E402
from hosts import ISOLATE, why_unavailable  # noqa: E402
from injections import drills_of  # noqa: E402
from lab import Lab  # noqa: E402
from local_cluster import BINARY  # noqa: E402
from machines import cgroups  # noqa: E402
from marks import BUNDLE  # noqa: E402
from recording import LASTING_S, Plan, Recording  # noqa: E402

MACHINES = 3
CORES = MACHINES + 1


def core_list(text: str) -> list[int]:
    spans = [list(map(int, span.split("-"))) for span in text.split(",")]
    return [core for span in spans for core in range(span[0], span[-1] + 1)]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, parents=[BUILD])
    add = parser.add_argument
    add("--seed", type=int, default=1, help="draws the rates, and the faults' order, victims and strengths")
    add("--programs", nargs="+", default=programs.names(), metavar="NAME[:LOAD]", help="or paths of descriptions")
    add("--faults", nargs="*", metavar="FAULT", help="by default all that fit; with none, the runs stay healthy")
    add("--count", type=int, help="give each run only so many of its faults, drawn at random")
    add("--lasting", type=int, default=1, help=f"so many faults of each run last {LASTING_S} s, and should page")
    add("--healthy", type=int, default=40, help="seconds of health after the warm-up")
    add("--calm", type=int, default=20, help="seconds of health between a recovery and the next fault")
    add("--seconds", type=int, default=20, help="of each fault")
    add("--cores", type=core_list, default=sorted(os.sched_getaffinity(0)), help="such as 4-7")
    add("--out", type=Path, default=ROOT / "build/drills", help="where each run's recording goes")
    add("--list", action="store_true", help="only list the runs and their faults")
    add("--grade", nargs="+", type=Path, metavar="FOLDER", help="only grade these recordings again")
    add("--show", type=Path, metavar="FOLDER", help="only print this recording, a second a line")
    add("--inside", nargs=4, help=argparse.SUPPRESS)
    return parser.parse_args()


@dataclass(frozen=True)
class Run:
    program: programs.Program
    load: str
    options: argparse.Namespace

    @property
    def name(self) -> str:
        return f"{self.program.name}-{self.load}-{self.options.seed}"

    @property
    def folder(self) -> Path:
        return Path(self.options.out / self.name).resolve()

    def plan(self) -> Plan:
        options, drills = self.options, drills_of(self.program, self.load)
        names = [name for name in drills if options.faults is None or name in options.faults]
        names = Random(self.name).sample(names, len(names))[: options.count]
        lasting = [name for name in names if drills[name].may_last][: options.lasting]
        names.sort(key=lambda name: name in lasting)
        return Plan(names, len(lasting), options.healthy, options.calm, options.seconds)


def runs_of(names: Iterable[str], options: argparse.Namespace) -> Iterator[Run]:
    for name, _, load in (name.partition(":") for name in names):
        program = programs.read(name)
        if program.engine not in ENGINES:
            raise ValueError(f"{program.path}: the engines are {', '.join(ENGINES)}")
        if load and load not in program.loads:
            raise ValueError(f"the loads of {name} are {', '.join(program.loads)}")
        yield from (Run(program, each, options) for each in ([load] if load else program.loads))


def record_inside(options: argparse.Namespace) -> None:
    """This is the isolated process. The first core has the cluster, the engine's master and the database."""
    name, directory, cgroup_prefix, cores = options.inside
    (run,) = runs_of([name], options)
    shared, *own = core_list(cores)
    os.sched_setaffinity(0, [shared])
    launch = Launch(Lab(Path(directory), own, cgroup_prefix, shared), run.program, run.load)
    Recording(launch, run.plan(), run.folder, Random(run.name)).make()


def record(run: Run, free_cores: queue.Queue[list[int]], interrupted: threading.Event) -> Path:
    cores = free_cores.get()
    shutil.rmtree(run.folder, ignore_errors=True)
    (run.folder / "logs").mkdir(parents=True)
    prefix = f"holdup-drills-{os.getpid()}-{cores[0]}"
    try:
        with tempfile.TemporaryDirectory(prefix="drill-") as directory, cgroups(prefix, MACHINES + 1):
            inside = ["--inside", f"{run.program.path}:{run.load}", directory, prefix, ",".join(map(str, cores))]
            with (run.folder / "logs/drill.log").open("w") as log:
                tied = ["setpriv", "--pdeathsig", "KILL"]
                process = subprocess.Popen(
                    [*tied, *ISOLATE, sys.executable, *sys.argv, *inside], stdout=log, stderr=log
                )
            while process.poll() is None:
                if interrupted.wait(0.2):
                    process.kill()
            for path in [*Path(directory).glob("*.log"), *Path(directory).glob("job/*.log")]:
                shutil.copy(path, run.folder / "logs")
    finally:
        free_cores.put(cores)
    return run.folder


def record_all(runs: list[Run], cores: list[int]) -> Generator[Path, None, None]:
    if len(cores) < CORES:
        raise ValueError(f"a run needs {CORES} cores")
    for needed in {BINARY, *(BINARY.with_name(ENGINES[run.program.engine].adapter) for run in runs)}:
        if not needed.exists():
            raise ValueError(f"{needed} is missing. Run scripts/build, and then the adapter's own build.")
    subprocess.run([ROOT / "scripts/install-packages", "incidents", "incidents-flink", "drills"], check=True)
    if reason := why_unavailable():
        raise ValueError(reason)
    for engine, version in {(run.program.engine, run.program.version) for run in runs}:
        ENGINES[engine].install(version)
    free_cores: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, len(cores) - CORES + 1, CORES):
        free_cores.put(cores[first : first + CORES])
    pool, interrupted = ThreadPoolExecutor(free_cores.qsize()), threading.Event()
    try:
        for done in as_completed([pool.submit(record, run, free_cores, interrupted) for run in runs]):
            yield done.result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)
        interrupted.set()


def grade_all(folders: Iterable[Path]) -> int:
    total, failed = scoring.Marks(), False
    for folder in folders:
        if (folder / BUNDLE).exists() and "intervals" in scoring.read_truth(folder):
            marks = scoring.grade(folder)
            total.add(marks)
            print(folder.name, *scoring.lines(marks), sep="\n", flush=True)
        else:
            failed = True
            said = [line[:300] for log in folder.glob("logs/drill.log") for line in log.read_text().splitlines()]
            print(f"{folder} has no finished recording. See its logs.", *said[-12:], sep="\n  ", flush=True)
    rows = scoring.table(total)
    print(f"\n{'':58}{'result':12}goal")
    for row in rows:
        print(f"{row.what:58}{row.result:12}{row.goal:14}{'' if row.is_met else 'missed'}".rstrip())
    return 2 if failed else 0 if all(row.is_met for row in rows) else 1


def main() -> int:
    options = parse_options()
    if options.inside:
        record_inside(options)
        return 0
    if options.show:
        print(*scoring.timeline(options.show), sep="\n")
        return 0
    if options.grade:
        return grade_all(options.grade)
    runs = list(runs_of(options.programs, options))
    if unknown := set(options.faults or []) - {name for run in runs for name in drills_of(run.program, run.load)}:
        raise ValueError(f"none of these runs can have {', '.join(sorted(unknown))}. --list shows their faults.")
    if options.list:
        for run in runs:
            print(f"{run.program.name}:{run.load}\n  {run.program.about}\n  {' '.join(run.plan().faults)}")
        return 0
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.closing(record_all(runs, options.cores)) as folders:
        return grade_all(folders)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except ValueError as refusal:
        print(refusal, file=sys.stderr)
        sys.exit(2)
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
