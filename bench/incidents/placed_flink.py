"""A Flink cluster with a TaskManager on each of a lab's machines."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from hosts import SOURCES_IP
from lab import Lab
from local_cluster import BINARY
from local_flink import AGENT, Flink


class PlacedFlink(Flink):
    """Its agent is the one that was built with `BINARY`. `options` are for the TaskManagers' JVMs."""

    def __init__(
        self,
        lab: Lab,
        directory: Path,
        jobs: Path,
        settings: Mapping[str, object],
        slots: int = 1,
        options: Sequence[str] = (),
        version: str | None = None,
    ) -> None:
        self._lab, self._options = lab, options
        self.jobs, self.first_task_managers = jobs, len(lab.machines)
        placed = {
            "jobmanager.rpc.address": SOURCES_IP,
            "jobmanager.bind-host": "0.0.0.0",  # Flink 1.20 uploads a job by the address of its REST API.
            "taskmanager.numberOfTaskSlots": slots,
            "parallelism.default": slots * len(lab.machines),
        }
        super().__init__(directory, None, {**placed, **settings}, version=version)

    def data_address(self, number: int) -> tuple[str, int]:
        return self._lab.machines[number - 1].ip, self.port + 4

    def java_for(self, name: str) -> list[str]:
        java = [*super().java_for(name), f"-javaagent:{BINARY.with_name(AGENT.name)}={self._lab.cluster}"]
        if name == "jobmanager":
            return java
        machine = self._lab.machines[int(name.removeprefix("tm-")) - 1]
        return [*machine.launcher(), *java, *self._options, f"-Dmachine={machine.number}"]
