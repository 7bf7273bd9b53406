"""Real Spark on this machine, for the demo, the tests and the benchmarks. Run adapters/spark/build first."""

from __future__ import annotations

import contextlib
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from local_cluster import ROOT, descendants, kill_group

PLUGIN = ROOT / "build/holdup-spark.jar"
JOBS = ROOT / "build/spark/jobs.jar"
THREE_EXECUTORS = "local-cluster[3,1,1024]"


def find_spark(version: str | None = None) -> Path:
    command = [str(ROOT / "adapters/spark/find-spark"), *([version] if version else [])]
    return Path(subprocess.check_output(command, text=True).strip())


class Spark:
    """Starts Spark's programs. Use it in a `with` block, whose end stops everything that it started."""

    def __init__(self, directory: Path, environment: Mapping[str, str], version: str | None = None) -> None:
        self.directory = directory
        self.home = find_spark(version)
        self.faults = directory / "faults"
        self._processes: list[subprocess.Popen[bytes]] = []
        own_python = [path for parent in self.home.parents[3:4] for path in parent.glob("bin/python3")]
        self._environment = {
            **environment,
            "SPARK_HOME": str(self.home),
            "SPARK_LOCAL_IP": "127.0.0.1",
            "SPARK_LOCAL_DIRS": str(directory),
            # A worker needs this to start an executor, and conda-forge's package does not say it.
            "SPARK_SCALA_VERSION": next(self.home.glob("jars/spark-core_*")).name.split("_")[1].split("-")[0],
            "PYSPARK_PYTHON": str(own_python[0]) if own_python else "python3",
        }
        directory.mkdir(parents=True, exist_ok=True)
        self.set_faults()

    def __enter__(self) -> Spark:
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            self.stop(process)

    def stop(self, process: subprocess.Popen[bytes]) -> None:
        """Kills it, and all that it started."""
        self._processes = [other for other in self._processes if other is not process]
        kill_group(process)

    def start(self, name: str, program: str, *arguments: object, on: Sequence[str] = ()) -> subprocess.Popen[bytes]:
        """Runs one of Spark's bin/, with its output in the log `name`. `on` goes before the command."""
        command = [*on, str(self.home / "bin" / program), *map(str, arguments)]
        with open(self.directory / f"{name}.log", "wb") as log:
            process = subprocess.Popen(
                command, env=self._environment, cwd=self.directory, stdout=log, stderr=log, start_new_session=True
            )
        self._processes.append(process)
        return process

    def submit(
        self,
        name: str,
        master: str,
        program: Sequence[object],
        settings: Mapping[str, object] = {},
        plugin: Path | None = PLUGIN,
        on: Sequence[str] = (),
    ) -> subprocess.Popen[bytes]:
        options = ["--name", name, "--master", master, "--driver-java-options", f"-Djava.io.tmpdir={self.directory}"]
        if plugin:
            options += ["--jars", str(plugin), "--conf", "spark.plugins=holdup.spark.HoldupPlugin"]
        for key, value in [("spark.ui.enabled", "false"), *settings.items()]:
            options += ["--conf", f"{key}={value}"]
        return self.start(name, "spark-submit", *options, *program, on=on)

    def python(self, name: str, *arguments: object, on: Sequence[str] = ()) -> subprocess.Popen[bytes]:
        """Runs a program that starts Spark itself."""
        return self.start(name, self._environment["PYSPARK_PYTHON"], *arguments, on=on)

    def orders(self, mode: str = "batch", work: str = "sleep") -> list[object]:
        return ["--class", "holdup.jobs.Orders", JOBS, self.faults, mode, work]

    def visits(self) -> list[object]:
        return [ROOT / "adapters/spark/jobs/visits.py", self.faults]

    def set_faults(self, *faults: str) -> None:
        """Replaces the running job's faults, which Orders.java lists."""
        draft = self.faults.with_suffix(".new")
        draft.write_text("".join(f"{fault}\n" for fault in faults))
        draft.replace(self.faults)

    def executors(self) -> dict[str, int]:
        """The process of each running executor, by its id."""
        found: dict[str, int] = {}
        for pid in [pid for process in self._processes for pid in descendants(process.pid)]:
            with contextlib.suppress(OSError, ValueError):
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                found.setdefault(words[words.index("--executor-id") + 1], pid)
        return found

    def log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")
