"""The kernel's cgroups, of either version. Making one needs root."""

from pathlib import Path

from local_cluster import wait_for

CGROUPS = Path("/sys/fs/cgroup")
UNIFIED = (CGROUPS / "cgroup.controllers").exists()
PERIOD_US, LEAST_QUOTA_US = 100_000, 1000


def group_path(controller: str, name: str) -> Path:
    """In version 1 it is inside this process's own group, whose limits so still hold."""
    if UNIFIED:
        return CGROUPS / name
    groups = (line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines())
    own = next(path for _, controllers, path in groups if controller in controllers.split(","))
    return CGROUPS / controller / own.lstrip("/") / name


def limit_group(group: Path, cores: float | None, period_us: int = PERIOD_US) -> None:
    quota = None if cores is None else max(LEAST_QUOTA_US, int(cores * period_us))
    if UNIFIED:
        (group / "cpu.max").write_text(f"{quota or 'max'} {period_us}")
    else:
        (group / "cpu.cfs_period_us").write_text(str(period_us))
        (group / "cpu.cfs_quota_us").write_text(str(quota or -1))


def remove_group(group: Path) -> None:
    wait_for(lambda: not (group / "cgroup.procs").read_text(), f"{group} to be empty")
    group.rmdir()
