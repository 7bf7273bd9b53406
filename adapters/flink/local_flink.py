"""A real Flink cluster on loopback, for the demo, the test and the benchmarks. Run adapters/flink/build first."""

from __future__ import annotations

import contextlib
import json
import subprocess
import urllib.request
from collections.abc import Mapping, Sequence
from pathlib import Path

from local_cluster import ROOT, Json, free_ports, wait_for

AGENT = ROOT / "build" / "holdup-flink.jar"
JOBS = ROOT / "build" / "flink" / "jobs.jar"
PORTS = 32
SLOTS = 4

# conda-forge's package lacks Flink's start scripts, which would work out the JVM's options and the memory sizes.
JVM_OPTIONS = ["-Xmx768m", "-XX:MaxDirectMemorySize=512m", "-XX:+UseParallelGC", "-XX:ActiveProcessorCount=4"] + [
    f"--add-opens=java.base/java.{package}=ALL-UNNAMED" for package in ("lang", "util", "util.concurrent.atomic")
]
SETTINGS = {
    "jobmanager.rpc.address": "127.0.0.1",
    "jobmanager.bind-host": "127.0.0.1",
    "rest.address": "127.0.0.1",
    "rest.bind-address": "127.0.0.1",
    "taskmanager.numberOfTaskSlots": SLOTS,
    "taskmanager.load-balance.mode": "SLOTS",
    "taskmanager.cpu.cores": 2,
    "taskmanager.memory.task.heap.size": "512m",
    "taskmanager.memory.task.off-heap.size": "0m",
    "taskmanager.memory.framework.heap.size": "128m",
    "taskmanager.memory.framework.off-heap.size": "128m",
    "taskmanager.memory.managed.size": "64m",
    "taskmanager.memory.network.min": "128m",
    "taskmanager.memory.network.max": "128m",
    "taskmanager.memory.jvm-metaspace.size": "256m",
    "taskmanager.memory.jvm-overhead.min": "192m",
    "taskmanager.memory.jvm-overhead.max": "192m",
    "parallelism.default": 4,
    "execution.checkpointing.interval": "5s",
    "restart-strategy.type": "fixed-delay",
    "restart-strategy.fixed-delay.attempts": 100,
    "heartbeat.interval": "1s",
    "web.refresh-interval": "200ms",  # for how long the REST API may give an old answer
}
LOGGING = """rootLogger = INFO, out
appender.out.type = Console
appender.out.name = out
appender.out.layout.type = PatternLayout
appender.out.layout.pattern = %d %p %c{1} %m%n
"""


def find_flink(version: str | None = None) -> Path:
    command = [str(ROOT / "adapters/flink/find-flink"), *([version] if version else [])]
    return Path(subprocess.check_output(command, text=True).strip())


class Flink:
    """A JobManager and two TaskManagers. Use it in a `with` block, whose end stops everything that it started.

    TaskManager N is `tm-N` on the host 127.0.0.1N. `cluster` is the agent's argument, or None to run without the agent.
    """

    first_task_managers = 2
    jobs = JOBS

    def __init__(
        self,
        directory: Path,
        cluster: str | None,
        settings: Mapping[str, object] = {},
        port: int | None = None,
        version: str | None = None,
    ) -> None:
        self.directory = directory
        self.port = port or free_ports(PORTS)
        self.task_managers: dict[int, subprocess.Popen[bytes]] = {}
        self._processes: list[subprocess.Popen[bytes]] = []
        self._java = ["java", *JVM_OPTIONS, "-cp", f"{find_flink(version)}/lib/*", f"-Djava.io.tmpdir={directory}"]
        self._java.append(f"-Dlog4j.configurationFile={directory / 'log4j2.properties'}")
        self._agent = [] if cluster is None else [f"-javaagent:{AGENT}={cluster}"]
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self._settings = SETTINGS | {
            "rest.port": self.port,
            "jobmanager.rpc.port": self.port + 1,
            "blob.server.port": self.port + 2,
            "metrics.internal.query-service.port": self.port + 3,
            "execution.checkpointing.dir": (directory / "checkpoints").as_uri(),
            **settings,
        }
        self.own_settings: dict[int, Mapping[str, object]] = {}  # by TaskManager, before it starts
        self.faults = directory / "faults.properties"
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "log4j2.properties").write_text(LOGGING)
        self.set_faults()

    def __enter__(self) -> Flink:
        with contextlib.ExitStack() as undo:
            undo.push(self)
            self.job_manager = self._start("jobmanager", "runtime.entrypoint.StandaloneSessionClusterEntrypoint", {})
            wait_for(lambda: self.rest("/overview"), "Flink's JobManager", 120)
            for number in range(1, self.first_task_managers + 1):
                self.start_task_manager(number)
            wait_for(lambda: self.rest("/overview").get("taskmanagers") == number, "Flink's TaskManagers", 120)
            undo.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.wait()

    def data_address(self, number: int) -> tuple[str, int]:
        """Where TaskManager `number`, from 1 to 7, serves its buffers. Three ports on is a free one."""
        return f"127.0.0.1{number}", self.port + 4 * number

    def java_for(self, name: str) -> list[str]:
        """The command that starts the JVM of "jobmanager" or "tm-N"."""
        return self._java

    def start_task_manager(self, number: int) -> None:
        host, port = self.data_address(number)
        own = {
            "taskmanager.resource-id": f"tm-{number}",
            "taskmanager.host": host,
            "taskmanager.bind-host": host,
            "taskmanager.data.bind-port": port,
            "taskmanager.rpc.port": port + 1,
            "metrics.internal.query-service.port": port + 2,
        }
        main = "runtime.taskexecutor.TaskManagerRunner"
        self.task_managers[number] = self._start(f"tm-{number}", main, {**own, **self.own_settings.get(number, {})})

    def run_client(self, main: str, *arguments: object, options: Sequence[str] = ()) -> None:
        command = [*self._java, "-XX:TieredStopAtLevel=1", "org.apache.flink.client.cli.CliFrontend", "run", "-d"]
        command += [*options, "-c", f"holdup.jobs.{main}", str(self.jobs), *map(str, arguments)]
        with open(self.directory / "client.log", "ab") as log:
            configuration = f"FLINK_CONF_DIR={self.directory / 'jobmanager'}"
            subprocess.run(["env", configuration, *command], stdout=log, stderr=log, check=True, timeout=180)

    def submit(self, name: str, main: str, *arguments: object) -> str:
        """Starts one of adapters/flink/jobs, and returns its id once all its subtasks are running or done."""
        self.run_client(main, *arguments, options=[f"-Dpipeline.name={name}"])
        jobs = [job for job in self.rest("/jobs/overview")["jobs"] if job["name"] == name]
        job_id: str = max(jobs, key=lambda job: int(job["start-time"]))["jid"]
        wait_for(lambda: self.is_running(job_id), f"Flink to run {name}", 120)
        return job_id

    def vertices(self, job_id: str) -> list[Json]:
        return list(self.rest(f"/jobs/{job_id}").get("vertices", []))

    def is_running(self, job_id: str) -> bool:
        vertices = self.vertices(job_id)
        return bool(vertices) and all(
            v["tasks"]["RUNNING"] + v["tasks"]["FINISHED"] == v["parallelism"] for v in vertices
        )

    def cancel(self, job_id: str) -> None:
        self.rest(f"/jobs/{job_id}?mode=cancel", "PATCH", {})
        wait_for(lambda: self.rest(f"/jobs/{job_id}").get("state") == "CANCELED", "Flink to cancel the job")

    def set_faults(self, **faults: int) -> None:
        """Replaces the running job's faults, which Faults.java lists."""
        draft = self.faults.with_suffix(".new")
        draft.write_text("".join(f"{name}={value}\n" for name, value in faults.items()))
        draft.replace(self.faults)

    def log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def rest(self, path: str, method: str = "GET", body: Json | None = None) -> Json:
        """A GET that fails gives an empty object; anything else raises."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{self.port}{path}", data, method=method)
        with contextlib.suppress(*([OSError] if method == "GET" else [])):
            with self._opener.open(request, timeout=30) as response:
                return dict(json.load(response))
        return {}

    def _start(self, name: str, main: str, settings: Mapping[str, object]) -> subprocess.Popen[bytes]:
        configuration = self.directory / name
        configuration.mkdir(exist_ok=True)
        lines = [f"{key}: {value}\n" for key, value in {**self._settings, **settings}.items()]
        (configuration / "config.yaml").write_text("".join(lines))
        command = [*self.java_for(name), *self._agent, f"org.apache.flink.{main}", "--configDir", str(configuration)]
        with open(self.directory / f"{name}.log", "ab") as log:
            # A signal that this process ignores, as under nohup, must still reach Flink.
            self._processes.append(subprocess.Popen(["env", "--default-signal", *command], stdout=log, stderr=log))
        return self._processes[-1]


def worker_named(report: Json, name: str) -> int:
    (number,) = [int(worker["worker"]) for worker in report["workers"] if worker.get("name") == name]
    return number
