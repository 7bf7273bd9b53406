"""Opens and ends a rank's worker.

A rank records while it has a default process group. All ranks get that at about the same moment, however long each took
to start, and with it their numbers and a store through which to agree on the launch's `run`.
"""

from __future__ import annotations

import atexit
import os
import threading
from collections.abc import Callable
from typing import Any

import torch.distributed as dist

from holdup import Job
from holdup._collector import watch_collections
from holdup.torch._clock import HostClock
from holdup.torch._rank import Rank
from holdup.torch._timeline import Timeline
from holdup.torch._watcher import Watcher


class Lifecycle:
    def __init__(self, rank: Rank, name: str, program: str | None) -> None:
        self._rank = rank
        self._name, self._program = name, program
        self._process = os.getpid()
        self._job: Job | None = None
        self._size, self._run = 0, ""
        self._watcher: Watcher | None = None
        self._stop_watching_collections: Callable[[], None] = lambda: None
        self._inherited: list[object] = []

        set_default_group = dist.distributed_c10d._update_default_pg
        follow = rank.guard.hook(self._follow)

        def set_and_follow(pg: Any) -> None:
            set_default_group(pg)
            if os.getpid() == self._process:
                follow(pg)

        dist.distributed_c10d._update_default_pg = set_and_follow
        os.register_at_fork(after_in_child=self._after_fork)
        atexit.register(self._at_exit)

    def _follow(self, group: Any) -> None:
        self._end()
        if isinstance(group, dist.ProcessGroup) and dist.get_backend(group) != "fake":
            self._begin(group.rank(), group.size())

    def _begin(self, number: int, size: int) -> None:
        proposal = self._run if size == self._size else os.urandom(8).hex()
        run = os.environ.get("HOLDUP_RUN") or _agree_on_run(size, proposal)
        if (size, run) != (self._size, self._run):
            if self._job:
                self._job.close(flush_s=0)
            self._size, self._run = size, run
            self._job = self._rank.guard.open(self._name, size, run=run, program=self._program)
        if not self._job:
            return
        worker = self._job.worker(number, f"rank {number}")
        worker.set_thread(threading.main_thread().native_id or 0)
        self._rank.clock = HostClock(Timeline(self._job, worker, number))
        self._rank.record(Timeline.begin, "set-up")
        self._watcher = Watcher(self._rank, self._job, number)
        self._stop_watching_collections = watch_collections(self._job)

    def _end(self) -> None:
        if self._watcher and (clock := self._rank.clock):
            self._watcher.stop()
            self._forget()
            clock.timeline.worker._end_in_doubt()

    def _after_fork(self) -> None:
        self._inherited.append(self._rank.clock)  # a child must not call CUDA, not even to free the clock's events
        self._forget()

    def _forget(self) -> None:
        self._rank.clock = self._watcher = None
        self._stop_watching_collections()

    def _at_exit(self) -> None:
        self._end()
        if not self._size and os.getpid() == self._process:
            self._rank.guard.stay_out("this process never had a process group")


def _agree_on_run(size: int, proposal: str) -> str:
    """The first rank to ask chooses it, and nobody waits for another. Each group asks, as some ranks may be new.

    torchrun's own id is "none" by default. Its store may outlive a restart, and each of its agents counts restarts for
    itself, so the count tells launches apart only if there is one agent.
    """
    restarts = os.environ.get("TORCHELASTIC_RESTART_COUNT") if os.environ.get("GROUP_WORLD_SIZE") == "1" else ""
    store = dist.distributed_c10d._get_default_store()
    return bytes(store.compare_set(f"holdup/run/{size}/{restarts}", "", proposal)).decode()
