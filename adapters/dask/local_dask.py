"""A real Dask cluster on this machine, for the demo, the tests and the benchmarks."""

from __future__ import annotations

import subprocess
from collections.abc import Mapping
from pathlib import Path

from local_cluster import BINARY, ROOT, free_ports, kill_group, wait_for

FROM_CHECKOUT = {"PYTHONPATH": str(ROOT / "adapters/python"), "HOLDUP_LIBRARY": str(BINARY.parent / "libholdup.so.0")}
START_S = 120


def install() -> Path:
    return Path(subprocess.check_output([ROOT / "scripts/install-engine", "dask"], text=True).strip())


class Dask:
    """A scheduler, workers and clients. The end of a `with` block kills them all."""

    def __init__(self, prefix: Path, directory: Path, environment: Mapping[str, str]) -> None:
        directory.mkdir(parents=True)
        self._python, self._directory = prefix / "bin/python", directory
        self._environment = {**environment, "DASK_TEMPORARY_DIRECTORY": str(directory), "OPENBLAS_NUM_THREADS": "1"}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._port = free_ports(1)
        self.address = f"tcp://127.0.0.1:{self._port}"
        self.set_trouble("")

    def __enter__(self) -> Dask:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes.values():
            kill_group(process)

    def start(self, name: str, *arguments: object, **settings: str) -> subprocess.Popen[bytes]:
        """Runs Dask's Python, with these further variables."""
        command = ["setpriv", "--pdeathsig", "KILL", str(self._python), *map(str, arguments)]
        with open(self._directory / f"{name}.out", "wb") as out, open(self._directory / f"{name}.log", "wb") as log:
            self.processes[name] = subprocess.Popen(
                command,
                env=self._environment | settings,
                cwd=self._directory,
                stdout=out,
                stderr=log,
                start_new_session=True,
            )
        return self.processes[name]

    def start_scheduler(self, recorded: bool = True, **settings: str) -> None:
        self._serve("scheduler", recorded, "scheduler", "--port", self._port, **settings)

    def add_worker(self, name: str, threads: int = 1, recorded: bool = True) -> int:
        """Returns its process id."""
        return self._serve(name, recorded, "worker", self.address, "--name", name, "--nthreads", threads, "--no-nanny")

    def _serve(self, name: str, recorded: bool, *arguments: object, **settings: str) -> int:
        on_loopback = ["--host", "127.0.0.1", "--no-dashboard", "--dashboard-address", "127.0.0.1:0"]
        preload = ["--preload", "holdup.dask"] if recorded else []
        return self.start(name, "-m", "dask", *arguments, *on_loopback, *preload, **settings).pid

    def wait_for_workers(self, count: int) -> None:
        wait_for(lambda: self.log("scheduler").count("Register worker") >= count, f"{count} Dask workers", START_S)

    def run_program(self, program: str, *steps: int) -> subprocess.Popen[bytes]:
        """One of programs.py. This returns after its first step."""
        script = Path(__file__).with_name("programs.py")
        client = self.start("client", script, self.address, program, self._directory / "trouble", *steps)
        wait_for(lambda: self.steps() or client.poll() is not None, f"{program} to begin", START_S)
        assert not client.returncode, self.log("client")
        return client

    def steps(self) -> list[tuple[float, str]]:
        """When each of the program's steps ended, and its result."""
        lines = (self._directory / "client.out").read_text().split("\n")[:-1]
        return [(float(time), result) for time, result in map(str.split, lines)]

    def ask(self, code: str) -> str:
        """Runs code that has a `client`, and returns what it prints."""
        program = f"import distributed\nclient = distributed.Client({self.address!r})\n{code}\nclient.close()"
        assert self.start("asker", "-c", program).wait(START_S) == 0, self.log("asker")
        return (self._directory / "asker.out").read_text()

    def slow_down(self, name: str, factor: float) -> None:
        """Makes that worker's `look_up` tasks so many times slower."""
        change = f"dask_worker.name == {name!r} and setattr(dask_worker, 'slowness', {factor})"
        self.ask(f"client.run(lambda dask_worker: {change})")

    def set_trouble(self, trouble: str) -> None:
        (self._directory / "trouble").write_text(trouble)

    def log(self, name: str) -> str:
        return (self._directory / f"{name}.log").read_text()
