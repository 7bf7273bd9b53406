"""Processes of steered_job.py, which a test gives orders to."""

import contextlib
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from local_cluster import BINARY, ROOT, Cluster, Json

BINDING = {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": str(BINARY.parent / "libholdup.so.0")}


class Process:
    def __init__(self, cluster: Cluster, workers: int, run: str, seeds: str, job: str = "job") -> None:
        command = [sys.executable, str(Path(__file__).with_name("steered_job.py")), job, str(workers), run]
        environment = cluster.environment | BINDING | {"HOLDUP_CLUSTER": seeds}
        self.child = subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )

    def do(self, *orders: str) -> "Process":
        assert self.child.stdin
        self.child.stdin.write("".join(f"{order}\n" for order in orders).encode())
        return self

    def windows_of_runs(self, worker: int) -> list[int]:
        self.do(f"tell {worker}")
        assert self.child.stdout
        return [int(word) for word in self.child.stdout.readline().split()]

    def finish(self) -> None:
        self.child.communicate()


Start = Callable[..., Process]


@contextlib.contextmanager
def starter(cluster: Cluster, job: str = "job") -> Iterator[Start]:
    started: list[Process] = []

    def one(workers: int = 2, run: str = "r", seeds: str = cluster.address) -> Process:
        started.append(Process(cluster, workers, run, seeds, job))
        return started[-1]

    yield one
    for process in started:
        process.child.kill()
        process.child.wait()


def listed(report: Json) -> list[int]:
    return [entry["worker"] for entry in report["missing"]]
