"""The event loop of a scheduler or a Dask worker, as one of holdup's workers.

Coroutines overlap, so the loop may have begun several activities. It runs the latest, and waits once all have ended.
"""

from __future__ import annotations

import asyncio
import functools
import itertools
import os
import threading
import time
from collections.abc import Callable

from holdup import NO_OP, Job, Operator, Worker
from holdup._collector import watch_collections
from holdup.dask._hooks import guard

SCHEDULER = 0
NUMBERS_PER_WORKER = 1000  # the first is a Dask worker's event loop, and the next are for its threads
STAND_IN = NUMBERS_PER_WORKER - 1  # the last stands for work that is not recorded
TASK_CHANNEL, FIRST_CALL_CHANNEL = 0, 1
CHORES = "event loop"  # its many brief duties, whose lengths say more of the wait for a core than of which they are
_TELLING_EVERY_S = 0.25
_CONTACT_EVERY_S = 4
_RING_EVENTS = 16384  # Dask handles a few thousand tasks a second at most, and its workers' memory is limited


def open_job(name: str, run: str, program: str | None) -> Job | None:
    return guard.open(name, 0, run=run, program=program, ring_events=_RING_EVENTS)


class EventLoop:
    def __init__(self, job: Job, number: int, name: str, program: str) -> None:
        self.job, self.number = job, number
        self.process = f"{program}-{os.getpid()}"
        self.op = functools.lru_cache(maxsize=4096)(job.op)
        self.worker = job.worker(number, name, self.process)
        self._activities: list[Operator] = []
        self._pause = self._awaited = NO_OP
        self._resumptions = itertools.count()
        self.worker.set_thread(threading.get_native_id())
        self._wait()
        self._stop_watching_collections = watch_collections(job)
        self._stand_in: Worker | None = None
        guard.after_going_out.append(self._tell_of_going_out)

    def begin(self, activity: str = CHORES) -> Operator:
        op = self.op(activity)
        self._activities.append(op)
        self.worker.run(op)
        return op

    def go_on(self, activity: str) -> Operator:
        """Begins an activity that follows from the loop's last. Without a message, it would seem to be new input."""
        if not self._activities:
            seq = next(self._resumptions)
            self.worker.send(self.number, TASK_CHANNEL, seq)
            self.worker.recv(self.number, TASK_CHANNEL, seq)
        return self.begin(activity)

    def end(self, op: Operator, _result: object = None) -> None:
        self._activities.remove(op)
        if self._activities:
            self.worker.run(self._activities[-1])
        else:
            self._wait()

    def note_contact(self, *_: object) -> None:
        """The scheduler has answered. While it is silent, only events tell its being cut off from its being lost."""
        if not self._activities and time.monotonic() > self._waits_since + _CONTACT_EVERY_S:
            self._wait()

    def _wait(self) -> None:
        self._waits_since = time.monotonic()
        if self._awaited:
            self.worker.wait_for(self._pause, self._awaited)
        else:
            self.worker.wait()

    def pause_for(self, system: str | None, activity: str = "paused") -> None:
        """What it waits for from its next wait on."""
        self._pause, self._awaited = (self.op(activity), self.op(system)) if system else (NO_OP, NO_OP)

    def begin_gap(self, name: str) -> None:
        """Every report is partial from now, as a worker of this name loses events and records no others."""
        if not self._stand_in:
            self._stand_in = self.job.worker(self.number + STAND_IN, name, self.process)
            self._stand_in.lost(1)

    def end_gap(self) -> None:
        if self._stand_in:
            self._stand_in.end()
            self._stand_in = None

    def _tell_of_going_out(self) -> None:
        """The server runs on, and its abandoned workers are listed only for a minute."""
        self._stand_in = None
        self.begin_gap("work since the adapter failed")

    @guard.hook
    def keep_telling(self, tell: Callable[[], None]) -> None:
        """Calls it a few times a window, until the job is closed."""
        if self.job.now():
            tell()
            asyncio.get_running_loop().call_later(_TELLING_EVERY_S, self.keep_telling, tell)

    def close(self) -> None:
        if self._tell_of_going_out in guard.after_going_out:
            guard.after_going_out.remove(self._tell_of_going_out)
        self._stop_watching_collections()
        self.job.close()
