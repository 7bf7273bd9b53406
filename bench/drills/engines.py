"""Starts a program on its engine, across a lab's machines. Everything that it starts ends with the isolated process."""

from __future__ import annotations

import os
import re
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import local_dask
import local_torch
from hosts import SOURCES_IP, Disk
from lab import Lab
from local_cluster import BINARY, wait_for
from local_flink import AGENT, find_flink
from local_spark import PLUGIN, Spark, find_spark
from machines import Machine
from placed_flink import PlacedFlink
from program import FLAT_OUT, Program

KIT = Path(__file__).resolve().parent / "kit"
POSTGRESQL_DRIVER = "/usr/share/java/postgresql.jar"
BACKLOG_S, WAVE_S = 30, (40, 90)
CHECKPOINT_S = 5
LIBRARY = "libholdup.so"


@dataclass(frozen=True)
class FlinkJob:
    """What Flink itself counts, and where it keeps its checkpoints."""

    cluster: PlacedFlink
    id: str
    checkpoints: Disk

    def failed_checkpoints(self) -> int:
        return int(self.cluster.rest(f"/jobs/{self.id}/checkpoints")["counts"]["failed"])

    def records_taken(self, stage: str) -> Counter[int]:
        """By subtask, counted from 1, in the first vertex that the regular expression finds."""
        vertex = next(vertex for vertex in self.cluster.vertices(self.id) if re.search(stage, vertex["name"]))
        time.sleep(1)  # Asking has made the JobManager fetch the counts afresh.
        subtasks = self.cluster.rest(f"/jobs/{self.id}/vertices/{vertex['id']}")["subtasks"]
        return Counter({subtask["subtask"] + 1: subtask["metrics"]["read-records"] for subtask in subtasks})


@dataclass
class Launch:
    """One program under one load. Its counters are read from the files in `directory` that end in .log."""

    lab: Lab
    program: Program
    load: str
    processes: list[subprocess.Popen[bytes]] = field(default_factory=list)
    flink: FlinkJob | None = None

    @property
    def job(self) -> str:
        return f"{self.program.name}-{self.load}"

    @property
    def directory(self) -> Path:
        return self.lab.directory / "job"

    @property
    def server(self) -> Machine:
        assert self.lab.server
        return self.lab.server

    def command(self, **places: Path) -> list[str]:
        """The program's source and arguments, in which {data} and each of `places` stand for a directory."""
        words = [word.format(data=self.directory, **places) for word in (self.program.source, *self.program.arguments)]
        return [str(self.program.path.parent / words[0]), *words[1:]]

    def spawn(self, name: str, command: Sequence[object], machine: Machine | None = None) -> None:
        with (self.directory / f"{name}.log").open("wb") as log:
            words = [*(on(machine) if machine else []), *map(str, command)]
            self.processes.append(subprocess.Popen(words, cwd=self.directory, stdout=log, stderr=log))

    def check(self) -> None:
        if ended := [process.args for process in self.processes if process.poll() is not None]:
            raise RuntimeError(f"a process of the job has ended: {ended[0]!r}")

    def start(self, draw: Random) -> None:
        self.directory.mkdir()
        for machine in self.lab.machines:
            machine.take_precedence()
        os.environ.update(
            DRILL_INPUT=str(self.lab.directory / "input"),
            DRILL_DATA=str(self.directory),
            DRILL_SERVER=self.server.ip,
            DRILL_RATE=str(0 if self.load == FLAT_OUT else round(self.program.rate * draw.uniform(0.9, 1.1))),
            DRILL_BACKLOG_S=str(BACKLOG_S if self.load == "backlog" else 0),
            DRILL_WAVE_S=str(draw.randint(*WAVE_S) if self.load == "waves" else 0),
            HOLDUP_JOB=self.job,
            HOLDUP_LIBRARY=str(BINARY.with_name(LIBRARY)),
            PYTHONPATH=f"{BINARY.parents[1] / 'adapters/python'}:{KIT}",
            OMP_NUM_THREADS="1",
            OPENBLAS_NUM_THREADS="1",
        )
        self.spawn("redis", ["redis-server", "--bind", self.server.ip, "--protected-mode", "no", "--save"], self.server)
        if self.program.schema:
            self.lab.database.execute(self.program.schema)
        if self.program.prepare:
            subprocess.run([sys.executable, "-c", self.program.prepare], cwd=self.directory, check=True)
        ENGINES[self.program.engine].start(self)


def on(machine: Machine, **environment: str) -> list[str]:
    variables = {"DRILL_MACHINE": str(machine.number), **environment}
    return [*machine.launcher(), "env", *(f"{name}={value}" for name, value in variables.items())]


def flink(launch: Launch) -> None:
    program, (source, *arguments) = launch.program, launch.command()
    classes, jar = launch.directory / "classes", launch.directory / "job.jar"
    libraries = f"{find_flink(program.version)}/lib/*:{POSTGRESQL_DRIVER}"
    javac = ["javac", "-proc:none", "-nowarn", "-cp", libraries, "-d", str(classes)]
    subprocess.run([*javac, source, *map(str, KIT.glob("*.java"))], check=True)
    subprocess.run(["sh", "-ec", f"jar xf {POSTGRESQL_DRIVER} org; jar cf {jar} ."], cwd=classes, check=True)
    disk = Disk(launch.directory / "checkpoints")
    settings: Mapping[str, object] = {
        "taskmanager.memory.managed.size": "256m",
        "execution.checkpointing.interval": f"{CHECKPOINT_S}s",
        "execution.checkpointing.tolerable-failed-checkpoints": 1000,
        "metrics.fetcher.update-interval": "1s",
        **program.settings,
    }
    options = ["-Xmx1536m", "-XX:ActiveProcessorCount=2"]
    cluster = PlacedFlink(launch.lab, launch.directory, jar, settings, program.slots, options, program.version)
    job_id = cluster.__enter__().submit(launch.job, Path(source).stem, *arguments)
    launch.processes += [cluster.job_manager, *cluster.task_managers.values()]
    launch.flink = FlinkJob(cluster, job_id, disk)


def spark(launch: Launch) -> None:
    program, machines, master = launch.program, launch.lab.machines, f"spark://{SOURCES_IP}:7077"
    cluster = Spark(launch.directory, os.environ, program.version)
    here = ["env", f"SPARK_LOCAL_IP={SOURCES_IP}"]
    deploy = "org.apache.spark.deploy"
    launch.processes.append(
        cluster.start("master", "spark-class", f"{deploy}.master.Master", "-h", SOURCES_IP, on=here)
    )
    wait_for(lambda: "ALIVE" in cluster.log("master"), "Spark's master", 120)
    for machine in machines:
        name, there = f"worker-{machine.number}", on(
            machine, SPARK_LOCAL_IP=machine.ip, SPARK_LOCAL_HOSTNAME=machine.name
        )
        options = ["-c", program.slots, "-m", "4g", "-d", launch.directory / name, master]
        launch.processes.append(cluster.start(name, "spark-class", f"{deploy}.worker.Worker", *options, on=there))
    wait_for(lambda: cluster.log("master").count("Registering worker") == len(machines), "Spark's workers", 120)
    settings = {"spark.driver.host": SOURCES_IP, "spark.executor.memory": "1500m", **program.settings}
    command = launch.command(examples=cluster.home / "examples/src/main/python")
    launch.processes.append(cluster.submit(launch.job, master, command, settings, BINARY.with_name(PLUGIN.name), here))


def torch(launch: Launch) -> None:
    machines = launch.lab.machines
    torchrun = ["env", "GLOO_SOCKET_IFNAME=eth0", local_torch.python(), "-m", "torch.distributed.run"]
    torchrun += ["--nnodes", len(machines), "--nproc-per-node", launch.program.slots, "--master-addr", machines[0].ip]
    for rank, machine in enumerate(machines):
        launch.spawn(f"node-{rank}", [*torchrun, "--node-rank", rank, *local_torch.ADAPTER, *launch.command()], machine)


def dask(launch: Launch) -> None:
    python, scheduler = local_dask.install() / "bin/python", f"tcp://{SOURCES_IP}:8786"
    os.environ.update(DASK_TEMPORARY_DIRECTORY=str(launch.directory), DASK_SCHEDULER_ADDRESS=scheduler)
    recorded = ["--no-dashboard", "--preload", "holdup.dask"]
    launch.spawn("scheduler", [python, "-m", "dask", "scheduler", "--host", SOURCES_IP, *recorded])
    for machine in launch.lab.machines:
        name = f"worker-{machine.number}"
        options = ["--name", name, "--host", machine.ip, "--nthreads", launch.program.slots, "--no-nanny"]
        launch.spawn(name, [python, "-m", "dask", "worker", *options, *recorded], machine)
    log = launch.directory / "scheduler.log"
    wait_for(lambda: log.read_text().count("Register worker") >= len(launch.lab.machines), "Dask's workers", 120)
    launch.spawn("client", [python, *launch.command()])


@dataclass(frozen=True)
class Engine:
    start: Callable[[Launch], None]
    install: Callable[[str | None], object]  # of that version; the isolated process can fetch nothing
    adapter: str  # the file that it needs in the build


ENGINES = {
    "flink": Engine(flink, find_flink, AGENT.name),
    "spark": Engine(spark, find_spark, PLUGIN.name),
    "torch": Engine(torch, lambda _: local_torch.python(), LIBRARY),
    "dask": Engine(dask, lambda _: local_dask.install(), LIBRARY),
}
