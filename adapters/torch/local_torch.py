"""torchrun jobs on this machine, for the demo, tests and benchmarks."""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from local_cluster import ROOT, Cluster, Json, descendants, free_ports, wait_for

TRAIN = Path(__file__).with_name("train.py")
ADAPTER = ["-m", "holdup.torch"]
SETTINGS = {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo", "TORCH_CPP_LOG_LEVEL": "ERROR"}


def python() -> Path:
    """One that has PyTorch: $TORCH_PYTHON, or else conda-forge's."""
    if given := os.environ.get("TORCH_PYTHON"):
        return Path(given)
    return Path(subprocess.check_output([ROOT / "scripts/install-engine", "torch"], text=True).strip(), "bin/python")


def recording(job: str, cluster: str) -> dict[str, str]:
    """The environment in which the checkout's adapter records."""
    checkout = {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": str(ROOT / "build/libholdup.so")}
    return {**checkout, "HOLDUP_JOB": job, "HOLDUP_CLUSTER": cluster}


def on_loopback(ranks: int) -> list[object]:
    return ["--nproc-per-node", ranks, "--master-addr", "127.0.0.1", "--master-port", free_ports(1)]


def all_events(cluster: Cluster, job: str, ranks: int) -> list[Json]:
    """Those of a job that has ended, without names and vital signs."""
    trace = cluster.directory / f"{job}.jsonl"

    def probe() -> list[Json] | None:
        exported = cluster.run("export", "--job", job, "--format", "jsonl", "--out", trace).returncode == 0
        events = list(map(json.loads, trace.read_text().splitlines())) if exported else []
        events = [event for event in events if event["ev"] not in ("name", "vitals")]
        return events if sum(event["ev"] == "end" for event in events) == ranks else None

    return wait_for(probe, f"the events of {job}")


class Torchrun:
    """Runs torchrun, after any `launcher`, in a `with` block whose end stops it."""

    def __init__(
        self, arguments: Sequence[object], environment: Mapping[str, str], launcher: Sequence[str] = (), **options: Any
    ) -> None:
        command = [*launcher, python(), "-m", "torch.distributed.run", *arguments]
        self.process: subprocess.Popen[str] = subprocess.Popen(
            list(map(str, command)), env={**os.environ, **SETTINGS, **environment}, text=True, **options
        )

    def __enter__(self) -> "Torchrun":
        return self

    def __exit__(self, *_: object) -> None:
        ranks = self._ranks()
        self.process.terminate()
        for pid in ranks.values():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        self.process.wait()

    def finish(self, timeout_s: float = 300) -> tuple[str, str]:
        """Waits for success, and returns stdout and stderr where they are pipes."""
        with self:
            output = self.process.communicate(timeout=timeout_s)
        assert self.process.returncode == 0, output[1]
        return output

    def pid(self, rank: int) -> int:
        return wait_for(lambda: self._ranks().get(rank), f"rank {rank} to start", 120)

    def _ranks(self) -> dict[int, int]:
        found: dict[int, int] = {}
        for child in descendants(self.process.pid):
            with contextlib.suppress(OSError):
                for variable in Path(f"/proc/{child}/environ").read_bytes().split(b"\0"):
                    if variable.startswith(b"RANK="):
                        found.setdefault(int(variable[5:]), child)
        return found
