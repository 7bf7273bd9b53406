"""Ways of giving the peers less than they are seen to need."""

import contextlib
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from control_groups import group_path, limit_group
from hosts import shell
from local_cluster import cpu_seconds
from testbed import Bed, write_shim
from upsets import MEASURE_S

# It measures the need at once. The peers get that part of it while the result is entered.
Shortage = Callable[[Bed, float], contextlib.AbstractContextManager[None]]


def per_second(count: Callable[[], float]) -> float:
    before = count()
    time.sleep(MEASURE_S)
    return (count() - before) / MEASURE_S


def of_cpu(bed: Bed, part: float) -> contextlib.AbstractContextManager[None]:
    """Each peer has a quota, with its ledger member, as in a container."""
    pids = [bed.processes(number) for number in bed.present()]

    @contextlib.contextmanager
    def throttled(cores: float) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            for number, own in enumerate(pids):
                stack.enter_context(cpu_quota(f"{bed.directory.name}-{number}", own, cores))
            yield

    return throttled(part * per_second(lambda: sum(cpu_seconds(pid) for own in pids for pid in own)) / len(pids))


@contextlib.contextmanager
def cpu_quota(name: str, pids: list[int], cores: float) -> Iterator[None]:
    """Stopping them with signals would not do, as that wakes every thread, at a cost of much of a small quota."""
    group = group_path("cpu", name)

    def move_to(place: Path) -> None:
        for pid in pids:
            (place / "cgroup.procs").write_text(str(pid))

    group.mkdir()
    try:
        limit_group(group, cores)
        move_to(group)
        yield
    finally:
        move_to(group.parent)
        group.rmdir()


def of_network(_: Bed, part: float) -> contextlib.AbstractContextManager[None]:
    """Everything shares one link, whose queue holds 50 ms."""
    assert os.getpid() == 1, "this process is not isolated"

    def sent_bytes() -> float:
        return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])

    @contextlib.contextmanager
    def throttled(bytes_s: float) -> Iterator[None]:
        shell(f"tc qdisc add dev lo root tbf rate {8 * bytes_s:.0f} burst 256kb latency 50ms")
        yield
        shell("tc qdisc del dev lo root")

    return throttled(part * per_second(sent_bytes))


def of_disk(bed: Bed, part: float) -> contextlib.AbstractContextManager[None]:
    """Of the peers' own writes. The ledger is taken to have another disk."""

    def written_kb() -> float:
        counts = [Path(f"/proc/{peer.pid}/io").read_text() for peer in bed.peers]
        return sum(int(each.partition("write_bytes:")[2].split()[0]) for each in counts) / 1000 / len(counts)

    def limit(kb_s: int) -> None:
        for peer in bed.peers:
            write_shim(Path(f"{peer.directory}.shim"), disk_kb_s=kb_s)

    @contextlib.contextmanager
    def throttled(kb_s: float) -> Iterator[None]:
        limit(int(kb_s))
        yield
        limit(0)

    return throttled(part * per_second(written_kb))


SHORTAGES: dict[str, Shortage] = {"cpu": of_cpu, "network": of_network, "disk": of_disk}
