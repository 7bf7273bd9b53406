"""Machines on one host: each has a core, a network namespace, a name and cgroups of its own."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from control_groups import UNIFIED, group_path, limit_group, remove_group
from hosts import Network
from local_cluster import cpu_seconds

PRECEDENCE = 25  # times the usual weight; a rival may have four times that, which is the most that the kernel allows


def weigh(group: Path, weight: float) -> None:
    name, usual = ("cpu.weight", 100) if UNIFIED else ("cpu.shares", 1024)
    (group / name).write_text(str(round(weight * usual)))


def groups_of(prefix: str, machine: int) -> list[Path]:
    """Those of its CPU, its CPU's accounting and its memory, which may be one and the same."""
    return [group_path(kind, f"{prefix}-{machine}").resolve() for kind in ("cpu", "cpuacct", "memory")]


@contextlib.contextmanager
def cgroups(prefix: str, machines: int) -> Iterator[None]:
    paths = {path for number in range(1, machines + 1) for path in groups_of(prefix, number)}
    paths |= {group_path("cpu", f"{prefix}-{name}") for name in ("idle", "rival")}
    with contextlib.ExitStack() as made:
        for path in paths:
            path.mkdir()
            made.callback(remove_group, path)
        yield


class Machine:
    """They are numbered from 1."""

    def __init__(self, number: int, core: int, network: Network, cgroup_prefix: str) -> None:
        self.number, self.core, self.network = number, core, network
        self.name = network.add(number)
        self.ip = network.ips[number]
        self._cpu, self._account, self._memory = groups_of(cgroup_prefix, number)
        # A virtual machine may take milliseconds to wake an idle core, which would be a fault of its own.
        idle = group_path("cpu", f"{cgroup_prefix}-idle")
        (idle / "cpu.idle").write_text("1")
        self._spinners: list[subprocess.Popen[bytes]] = []
        self._spin_in(idle)
        self._weight = 1
        self._rival = group_path("cpu", f"{cgroup_prefix}-rival")

    def _spin_in(self, group: Path) -> subprocess.Popen[bytes]:
        script = f"echo 0 >{group}/cgroup.procs; while :; do :; done"
        self._spinners.append(subprocess.Popen(["taskset", "-c", str(self.core), "sh", "-ec", script]))
        return self._spinners[-1]

    def start_rival(self, weight: float) -> subprocess.Popen[bytes]:
        """It competes for the core, with `weight` times the machine's own claim to it."""
        weigh(self._rival, weight * self._weight)
        return self._spin_in(self._rival)

    def take_precedence(self) -> None:
        """From now on, work that strays onto the core gets little but its idle time."""
        self._weight = PRECEDENCE
        weigh(self._cpu, self._weight)

    def launcher(self) -> list[str]:
        """What to put before a command to run it here."""
        join = "".join(f"echo 0 >{group}/cgroup.procs; " for group in {self._cpu, self._account, self._memory})
        script = f'{join}hostname {self.name}; exec taskset -c {self.core} "$@"'
        return [*self.network.enter(self.number), "unshare", "--uts", "sh", "-ec", script, "-"]

    def signal(self, number: signal.Signals) -> None:
        for pid in (self._cpu / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), number)

    def cpu_seconds(self) -> float:
        if UNIFIED:
            return int((self._account / "cpu.stat").read_text().split()[1]) / 1e6
        return int((self._account / "cpuacct.usage").read_text()) / 1e9

    def own_seconds(self) -> float:
        """Of its core's time. The core is never idle, so the rest went to work that is no part of the benchmark."""
        return self.cpu_seconds() + sum(cpu_seconds(one.pid) for one in self._spinners if one.poll() is None)

    def steal_seconds(self) -> float:
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        return next(int(words[8]) for words in lines if words[0] == f"cpu{self.core}") / os.sysconf("SC_CLK_TCK")

    def limit_cpu(self, cores: float | None) -> None:
        limit_group(self._cpu, cores)

    def memory_bytes(self) -> int:
        return int((self._memory / ("memory.current" if UNIFIED else "memory.usage_in_bytes")).read_text())

    def limit_memory(self, limit: int | None) -> None:
        name, unlimited = ("memory.max", "max") if UNIFIED else ("memory.limit_in_bytes", "-1")
        (self._memory / name).write_text(str(limit or unlimited))
