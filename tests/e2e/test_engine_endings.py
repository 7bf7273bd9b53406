"""Under each adapter's documented launch, failures page and ordinary stops do not."""

import os
import re
import signal
import subprocess
import time
import uuid
from pathlib import Path

import local_dask
import local_mpi
import local_torch
import pytest
from endings import HOLDUP_RUN, STOPS, alert_for, await_work, lose_host, parent_of, signal_all, started
from local_cluster import ROOT, Cluster, Json, free_ports
from local_flink import Flink
from local_spark import Spark
from mpi_bench import ON_THIS_MACHINE, OPEN_MPI, Bench

FAILURES = ["SIGKILL", "SIGSEGV", "lost host"]
each_ending = pytest.mark.parametrize("ending", [*FAILURES, *(stop.name for stop in STOPS)])


@pytest.fixture
def job() -> str:
    return uuid.uuid4().hex


def process_of(report: Json, worker: int) -> int:
    return int(re.findall(r"\d+", report["workers"][worker]["process"])[-1])


def end(ending: str, victim: int, host: int, started_by_user: int) -> str:
    """A failure strikes one process or its host, and a stop is sent to what the user started. Returns the due alert."""
    if ending == "lost host":
        lose_host(host)
    else:
        os.kill(victim if ending in FAILURES else started_by_user, signal.Signals[ending])
    return "page" if ending in FAILURES else "none"


OWN_FAILURES = {"MPI_Abort": signal.SIGUSR1, "_exit": signal.SIGUSR2}  # and the signals that have a rank make them
# The second must come after mpirun has begun to stop, and within a second.
TWICE = pytest.param("two interrupts", marks=pytest.mark.soak)


@pytest.mark.parametrize("ending", [*FAILURES, *OWN_FAILURES, *(stop.name for stop in STOPS), TWICE])
def test_mpi(shared_cluster: Cluster, tmp_path: Path, job: str, ending: str) -> None:
    local_mpi.build()
    Bench(shared_cluster, tmp_path).compile("mpicc.openmpi", "endless.c", "-o", "endless")
    environment = os.environ | local_mpi.SETTINGS | ON_THIS_MACHINE | local_mpi.recording(job, shared_cluster.address)
    with started([*OPEN_MPI, "-n", 3, *HOLDUP_RUN, "./endless"], environment, cwd=tmp_path) as mpirun:
        rank = process_of(await_work(shared_cluster, job, 3), 1)
        if ending == "two interrupts":
            mpirun.send_signal(signal.SIGINT)
            time.sleep(0.4)
            ending = "SIGINT"
        if ending in OWN_FAILURES:
            os.kill(rank, OWN_FAILURES[ending])
        alert = "page" if ending in OWN_FAILURES else end(ending, rank, parent_of(rank), mpirun.pid)
        assert mpirun.wait(60) != 0
    assert alert_for(shared_cluster, job) == alert


@each_ending
def test_pytorch(shared_cluster: Cluster, tmp_path: Path, job: str, ending: str) -> None:
    torchrun = [local_torch.python(), "-m", "torch.distributed.run", *local_torch.on_loopback(2)]
    environment = os.environ | local_torch.SETTINGS | local_torch.recording(job, shared_cluster.address)
    command = [*HOLDUP_RUN, *torchrun, *local_torch.ADAPTER, local_torch.TRAIN, "ddp"]
    with started(command, environment, cwd=tmp_path) as launcher:
        alert = end(ending, process_of(await_work(shared_cluster, job, 2), 1), launcher.pid, launcher.pid)
        assert launcher.wait(120) != 0
    assert alert_for(shared_cluster, job) == alert


STORE = """
import sys, time, torch.distributed
store = torch.distributed.TCPStore("127.0.0.1", int(sys.argv[1]), is_master=True, wait_for_workers=False)
time.sleep(9999)
"""


@pytest.mark.parametrize("cause, alert", [("stopped by its own id", "none"), ("store is lost", "page")])
def test_torchrun_stops_its_ranks_and_exits_with_1(
    shared_cluster: Cluster, tmp_path: Path, job: str, cause: str, alert: str
) -> None:
    port = free_ports(1)
    meeting = ["--rdzv-backend", "c10d", "--rdzv-endpoint", f"127.0.0.1:{port}", "--rdzv-conf", "is_host=0"]
    torchrun = [local_torch.python(), "-m", "torch.distributed.run", *meeting, "--local-addr", "127.0.0.1"]
    environment = os.environ | local_torch.SETTINGS | local_torch.recording(job, shared_cluster.address)
    command = [*HOLDUP_RUN, *torchrun, "--nproc-per-node", 2, *local_torch.ADAPTER, local_torch.TRAIN, "ddp"]
    with (
        started([local_torch.python(), "-c", STORE, port], environment) as store,
        started(command, environment, cwd=tmp_path) as launcher,
    ):
        rank = process_of(await_work(shared_cluster, job, 2), 1)
        os.kill(store.pid if alert == "page" else parent_of(rank), signal.SIGTERM)
        assert launcher.wait(120) == 1
    fate = "down" if alert == "page" else "stopped"
    shared_cluster.wait_for_report(job, lambda report: report.get("fate") == fate)
    assert alert_for(shared_cluster, job) == alert


@each_ending
def test_dask(shared_cluster: Cluster, tmp_path: Path, job: str, ending: str) -> None:
    dask, port = [local_dask.install() / "bin/python", "-m", "dask"], free_ports(1)
    options = [
        "--preload",
        "holdup.dask",
        "--host",
        "127.0.0.1",
        "--no-dashboard",
        "--dashboard-address",
        "127.0.0.1:0",
    ]
    environment = shared_cluster.environment | local_dask.FROM_CHECKOUT | {"HOLDUP_JOB": job}
    environment["DASK_TEMPORARY_DIRECTORY"] = str(tmp_path)
    with (
        started([*HOLDUP_RUN, *dask, "scheduler", "--port", port, *options], environment, cwd=tmp_path) as scheduler,
        started([*dask, "worker", f"tcp://127.0.0.1:{port}", "--nthreads", 1, *options], environment, cwd=tmp_path),
    ):
        alert = end(ending, process_of(await_work(shared_cluster, job, 2), 0), scheduler.pid, scheduler.pid)
        scheduler.wait(60)
        assert alert_for(shared_cluster, job) == alert


@each_ending
def test_spark(shared_cluster: Cluster, tmp_path: Path, job: str, ending: str) -> None:
    subprocess.run([ROOT / "adapters/spark/build"], check=True)
    with Spark(tmp_path, shared_cluster.environment) as spark:
        driver = spark.submit(job, "local-cluster[1,1,1024]", spark.orders(), on=["env", "--default-signal"])
        await_work(shared_cluster, job, 2)
        alert = end(ending, driver.pid, driver.pid, driver.pid)
        driver.wait(60)
        assert alert_for(shared_cluster, job) == alert


class SmallFlink(Flink):
    def java_for(self, name: str) -> list[str]:
        crash_file = f"-XX:ErrorFile={self.directory}/crash.log"
        return ["env", "--default-signal", *super().java_for(name), crash_file, "-XX:-CreateCoredumpOnCrash"]


@each_ending
def test_flink(shared_cluster: Cluster, tmp_path: Path, job: str, ending: str) -> None:
    """A failure takes one of two TaskManagers, so that Flink cancels the other's tasks, or else the whole cluster."""
    subprocess.run([ROOT / "adapters/flink/build"], check=True)
    settings = {"taskmanager.numberOfTaskSlots": 1, "parallelism.default": 2}
    with SmallFlink(tmp_path, shared_cluster.address, settings) as flink:
        flink.submit(job, "FraudScoring", flink.faults)
        await_work(shared_cluster, job, 2)
        everything = [process.pid for process in [flink.job_manager, *flink.task_managers.values()]]
        if ending == "lost host":
            lose_host(*everything)
        else:
            signal_all(everything[-1:] if ending in FAILURES else everything, signal.Signals[ending])
        assert alert_for(shared_cluster, job) == ("page" if ending in FAILURES else "none")
