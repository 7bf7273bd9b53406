"""The jobs that suffer the faults. Each runs on all the machines in a `with` block, and logs its own progress."""

from __future__ import annotations

import contextlib
import re
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import IO

import local_mpi
from hosts import SOURCES_IP
from lab import Lab
from local_cluster import ROOT
from placed_flink import PlacedFlink

BUILT = ROOT / "build" / "incidents"


@dataclass(frozen=True)
class Launch:
    lab: Lab
    job: str
    flat_out: bool
    random: Random

    @property
    def directory(self) -> Path:
        """Progress is read from its files that end in .log."""
        return self.lab.directory / self.job

    def rate_and_work(self, usual_rate: int, steps_a_second: int) -> tuple[int, int]:
        """Records a second on each machine, and steps of work for each."""
        rate = round(usual_rate * self.random.uniform(0.8, 1.25))
        return 0 if self.flat_out else rate, round(steps_a_second / rate * self.random.uniform(0.9, 1.1))


@contextlib.contextmanager
def pipeline(launch: Launch) -> Iterator[None]:
    lab = launch.lab
    arguments = [lab.directory, launch.job, lab.database.url, *launch.rate_and_work(3000, 170_000_000)]
    with contextlib.ExitStack() as stack:
        for machine in lab.machines:
            command = [BUILT / "pipeline", *arguments, machine.number, *(other.ip for other in lab.machines)]
            log = stack.enter_context((launch.directory / f"{machine.number}.log").open("w"))
            process = subprocess.Popen([*machine.launcher(), *map(str, command)], stdout=log)
            stack.callback(stack.enter_context(process).kill)
        yield


def mpi(launch: Launch, command: list[object], stdout: IO[str] | int) -> local_mpi.Job:
    """A rank on each machine, talking TCP."""
    lab = launch.lab
    cases = "".join(f'{m.number - 1}) exec {shlex.join(m.launcher())} "$@";; ' for m in lab.machines)
    environment = local_mpi.recording(launch.job, lab.cluster) | {
        "OMPI_MCA_btl": "self,tcp",
        "OMPI_MCA_btl_tcp_if_include": f"{SOURCES_IP}/24",
        "PMIX_MCA_ptl_tcp_remote_connections": "1",
        "PMIX_MCA_ptl_tcp_if_include": "br0",
    }
    placed = ["sh", "-c", f"case $OMPI_COMM_WORLD_RANK in {cases}esac", "-", *command]
    return local_mpi.Job(placed, [machine.core for machine in lab.machines], environment, stdout=stdout)


@contextlib.contextmanager
def stencil(launch: Launch) -> Iterator[None]:
    command = [BUILT / "stencil", launch.lab.directory, launch.random.randrange(2_000_000, 6_000_000)]
    with (launch.directory / "0.log").open("w") as log, mpi(launch, command, log):
        yield


@contextlib.contextmanager
def lammps(launch: Launch) -> Iterator[None]:
    *command, melt = local_mpi.lammps(24 * 3600, len(launch.lab.machines))
    script = launch.directory / "melt.lmp"
    script.write_text(Path(str(melt)).read_text().replace("thermo 100", "thermo 20\nthermo_modify flush yes"))

    def log_steps(lines: IO[str]) -> None:
        with (launch.directory / "0.log").open("w", buffering=1) as log:
            last = time.time_ns()
            for line in lines:
                if re.match(r" *\d+ +[\d.]+ ", line):
                    now = time.time_ns()
                    log.write(f"progress {now} 1 {now - last}\n")
                    last = now

    with mpi(launch, [*command, script], subprocess.PIPE) as job:
        threading.Thread(target=log_steps, args=[job.process.stdout], daemon=True).start()
        yield


@contextlib.contextmanager
def flink(launch: Launch) -> Iterator[None]:
    lab = launch.lab
    settings = {"taskmanager.memory.segment-size": "4kb", "pipeline.auto-watermark-interval": "100ms"}
    heap = ["-Xms300m", "-Xmx300m", "-XX:-UseGCOverheadLimit", "-XX:-UseAdaptiveSizePolicy", "-XX:ParallelGCThreads=1"]
    with PlacedFlink(lab, launch.directory, BUILT / "orders.jar", settings, options=heap) as cluster:
        work = launch.rate_and_work(2500, 130_000_000)
        cluster.submit(launch.job, "Orders", lab.directory, f"jdbc:{lab.database.url}", *work)
        yield


@dataclass(frozen=True)
class Subject:
    start: Callable[[Launch], contextlib.AbstractContextManager[None]]
    traits: set[str]  # what the faults may need of it
    warm_up_s: int = 4

    @contextlib.contextmanager
    def running(self, launch: Launch) -> Iterator[None]:
        launch.directory.mkdir()
        with self.start(launch):
            yield
        for machine in launch.lab.machines:
            machine.signal(signal.SIGKILL)


SUBJECTS = {
    "pipeline": Subject(pipeline, {"input", "source", "database", "mapped file"}),
    "stencil": Subject(stencil, {"input", "mpi"}),
    "lammps": Subject(lammps, {"mpi"}),
    "flink": Subject(flink, {"input", "source", "database", "heap"}, warm_up_s=40),
}
