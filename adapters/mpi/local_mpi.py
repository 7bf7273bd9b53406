"""Open MPI jobs on this machine, for the demo, tests and benchmarks. They use shared memory and loopback only."""

import contextlib
import os
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from local_cluster import ROOT, wait_for

LIBRARY = ROOT / "build/libholdup_mpi.so"
SETTINGS = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1",
    "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_pml": "ob1",
    "OMPI_MCA_btl": "self,vader",
    "OMPI_MCA_btl_tcp_if_include": "127.0.0.0/8",
    "OMPI_MCA_oob_tcp_if_include": "lo",
    "OMP_NUM_THREADS": "1",
}


def build(*targets: str, packages: Sequence[str] = ()) -> None:
    subprocess.run([ROOT / "scripts/install-packages", *packages], check=True)
    subprocess.run([ROOT / "adapters/mpi/build", *targets], check=True)


def recording(job: str, cluster: str) -> dict[str, str]:
    """The environment that turns the library on. mpirun itself gets it too."""
    return {"LD_PRELOAD": str(LIBRARY), "HOLDUP_JOB": job, "HOLDUP_CLUSTER": cluster}


def lammps(seconds: float, ranks: int) -> list[object]:
    """About 4,000 atoms a rank, which makes a step of a few milliseconds."""
    variables = ["-var", "seconds", int(seconds), "-var", "cells", round(10 * ranks ** (1 / 3))]
    return ["lmp", "-log", "none", "-nocite", *variables, "-in", ROOT / "adapters/mpi/melt.lmp"]


def spare_cores(most: int) -> list[int]:
    return sorted(os.sched_getaffinity(0))[-most:]


class Job:
    """Runs `command` in a `with` block, whose end stops it. Rank i is bound to `cores[i]`; cores may repeat."""

    def __init__(
        self, command: Sequence[object], cores: Sequence[int], environment: Mapping[str, str], **options: Any
    ) -> None:
        self.cores = cores
        bind = f'cores=({" ".join(map(str, cores))}); exec taskset -c "${{cores[OMPI_COMM_WORLD_RANK]}}" "$@"'
        launch = ["mpirun", "--oversubscribe", "--bind-to", "none", "-n", len(cores), "bash", "-c", bind, "-", *command]
        sharing = {"OMPI_MCA_mpi_yield_when_idle": str(int(len(set(cores)) < len(cores)))}
        self.process: subprocess.Popen[str] = subprocess.Popen(
            list(map(str, launch)),
            env={**os.environ, **SETTINGS, **sharing, **environment},
            stdin=subprocess.DEVNULL,
            text=True,
            **options,
        )

    def __enter__(self) -> "Job":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()

    def finish(self, timeout_s: float = 300) -> tuple[str, str]:
        """Waits for success, and returns stdout and stderr where they are pipes."""
        with self:
            output = self.process.communicate(timeout=timeout_s)
        assert self.process.returncode == 0, output
        return output

    def pid(self, rank: int) -> int:
        def probe() -> int | None:
            children = subprocess.run(["pgrep", "-P", str(self.process.pid)], capture_output=True).stdout.split()
            wanted = f"OMPI_COMM_WORLD_RANK={rank}".encode()
            ranks = (
                pid for pid in map(int, children) if wanted in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
            )
            return next(ranks, None)

        return wait_for(probe, f"rank {rank} to start")

    @contextlib.contextmanager
    def crowded(self, rank: int, rivals: int = 3) -> Iterator[None]:
        """A real straggler: other processes compete for the rank's core."""
        spin = ["taskset", "-c", str(self.cores[rank]), "sh", "-c", "while :; do :; done"]
        with contextlib.ExitStack() as stack:
            for _ in range(rivals):
                stack.callback(stack.enter_context(subprocess.Popen(spin)).kill)
            yield
