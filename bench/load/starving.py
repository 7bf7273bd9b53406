"""Ways to keep local peers, with their ledger members, short of CPU."""

import contextlib
import math
import os
import random
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from control_groups import group_path, limit_group, remove_group
from local_cluster import Cluster, descendants, wait_for

LOST_SHARE = 0.45  # of the time, in stops
SHORTEST_STOP_S, LONGEST_STOP_S = 0.005, 0.2
MEAN_STOP_S = (LONGEST_STOP_S - SHORTEST_STOP_S) / math.log(LONGEST_STOP_S / SHORTEST_STOP_S)
QUOTA_CORES = 0.15
SPINNERS = 8

# Of the peers, with the ledger's leader first.
VICTIMS = {"leader": slice(1), "follower": slice(1, 2), "two": slice(2), "all": slice(None)}


@contextlib.contextmanager
def stops(pids: list[int], draw: random.Random, _: int) -> Iterator[None]:
    """As a hypervisor does whose other guests are busy."""
    ended = threading.Event()

    def stutter() -> None:
        while not ended.wait(draw.expovariate(LOST_SHARE / (1 - LOST_SHARE) / MEAN_STOP_S)):
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            ended.wait(SHORTEST_STOP_S * (LONGEST_STOP_S / SHORTEST_STOP_S) ** draw.random())
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


@contextlib.contextmanager
def quota(pids: list[int], _: random.Random, number: int) -> Iterator[None]:
    """It needs root."""
    group = group_path("cpu", f"holdup-load-{os.getpid()}-{number}")
    group.mkdir()
    try:
        limit_group(group, QUOTA_CORES)
        for pid in pids:
            (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            (group.parent / "cgroup.procs").write_text(member)
        remove_group(group)


@contextlib.contextmanager
def spinners(pids: list[int], _: random.Random, number: int) -> Iterator[None]:
    """The peer keeps one core, and shares it."""
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        rivals = [stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"])) for _ in range(SPINNERS)]
        for rival in rivals:
            stack.callback(rival.kill)
        for pid in pids + [rival.pid for rival in rivals]:
            for task in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(task.name), {cores[number % len(cores)]})
        yield


Way = Callable[[list[int], random.Random, int], contextlib.AbstractContextManager[None]]
WAYS: dict[str, Way] = {"stops": stops, "quota": quota, "spinners": spinners}


@contextlib.contextmanager
def starving(cluster: Cluster, way: str, victims: str, seed: int) -> Iterator[str]:
    """Gives the address of a peer that is spared, if there is one."""
    leader = wait_for(lambda: next((peer for peer in cluster.peers if peer.leads_ledger()), None), "a leader")
    peers = sorted(cluster.peers, key=lambda peer: peer is not leader)
    with contextlib.ExitStack() as stack:
        for number, peer in enumerate(peers[VICTIMS[victims]]):
            assert peer.pid
            stack.enter_context(WAYS[way]([peer.pid, *descendants(peer.pid)], random.Random(seed + number), number))
        yield peers[-1].address
