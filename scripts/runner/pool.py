"""Divides the machine among the programs that want to run."""

import asyncio
import contextlib
import heapq
import itertools
import os
from collections.abc import AsyncIterator
from pathlib import Path

# For each job: a compiler takes up to 2 GB, and the real processes that run beside it about 1 GB.
BYTES_PER_JOB = 3 << 30


def cores() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def jobs_that_fit() -> int:
    """One for each core, or fewer if the memory of the machine or of its container would run out."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for path in "/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes":
        with contextlib.suppress(OSError, ValueError):
            limits.append(int(Path(path).read_text()))
    return max(1, min(len(cores()), min(limits) // BYTES_PER_JOB))


class Pool:
    """Lets takers in by priority, highest first, for as long as their sizes fit its capacity."""

    def __init__(self, capacity: float) -> None:
        self._capacity = capacity
        self._taken: dict[int, float] = {}
        self._waiting: list[tuple[float, int, float, asyncio.Event]] = []
        self._tickets = itertools.count()

    @contextlib.asynccontextmanager
    async def take(self, priority: float, size: float = 1) -> AsyncIterator[None]:
        """A taker that is larger than the pool gets it alone."""
        ticket, admitted = next(self._tickets), asyncio.Event()
        heapq.heappush(self._waiting, (-priority, ticket, size, admitted))
        asyncio.get_running_loop().call_soon(self._admit)  # once all that ask together have queued
        await admitted.wait()
        try:
            yield
        finally:
            del self._taken[ticket]
            self._admit()

    def _admit(self) -> None:
        while self._waiting and (not self._taken or sum(self._taken.values()) + self._waiting[0][2] <= self._capacity):
            _, ticket, size, admitted = heapq.heappop(self._waiting)
            self._taken[ticket] = size
            admitted.set()

    async def serve(self, path: Path) -> asyncio.Server:
        """For the program `slot`, which holds its place for as long as its connection is open."""

        async def lend(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(ConnectionError, ValueError):
                async with self.take(float(await reader.readline())):
                    writer.write(b"\n")
                    await reader.read()

        return await asyncio.start_unix_server(lend, path, backlog=4096)
