"""Records a Dask cluster that has `--preload holdup.dask` on its scheduler and workers. See adapters/dask/README.md."""

from __future__ import annotations

import asyncio
import sys
from typing import Any

from holdup._stacks import has_interpreter_lock
from holdup.dask._hooks import guard
from holdup.dask._scheduler import SchedulerRecorder
from holdup.dask._worker import WorkerRecorder

OLDEST, NEWEST = (2025, 1), (2026, 8)

_recorders: dict[str, SchedulerRecorder | WorkerRecorder] = {}  # by the server's id, as several may share a process


@guard.hook
def dask_setup(server: Any) -> None:
    distributed = sys.modules["distributed"]
    if not guard.knows(distributed.__version__, OLDEST, NEWEST) or server.id in _recorders:
        return
    if not has_interpreter_lock():
        guard.stay_out("it needs Python's global interpreter lock")
    elif isinstance(server, distributed.Scheduler):
        _recorders[server.id] = SchedulerRecorder(server)
    elif isinstance(server, distributed.Worker):
        _recorders[server.id] = WorkerRecorder(server)


async def dask_teardown(server: Any) -> None:
    if recorder := _recorders.pop(server.id, None):
        try:
            await asyncio.to_thread(recorder.close)
        except RuntimeError:  # Python is exiting, and starts no more threads
            recorder.close()
