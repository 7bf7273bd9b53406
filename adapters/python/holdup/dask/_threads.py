"""The threads that run a Dask worker's tasks. Each is one of holdup's workers from its first task on.

The event loop cannot know which thread of the pool will take a task. So both ends of a hand-over are recorded at once,
by the side that takes over, which the interpreter's lock makes safe. The time in between is then no link's delay.
"""

from __future__ import annotations

import itertools
import os
import threading
import time
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any

from holdup import NO_OP, Operator, Worker
from holdup._stacks import Stack, is_own, stacks_of
from holdup.dask._event_loop import STAND_IN, TASK_CHANNEL, EventLoop
from holdup.dask._growth import Growth
from holdup.dask._labels import Label
from holdup.dask._names import Names
from holdup.dask._sizes import input_bytes

_RECORD_BYTES = 1024  # so that tasks on a few scalars all count as one record


@dataclass
class Thread:
    number: int
    worker: Worker
    thread: threading.Thread
    key: Hashable | None = None  # of the task that it runs
    op: Operator = NO_OP
    inputs: list[int] = field(default_factory=list)  # the bytes that it was seen to be given
    began: float = 0


def _place_in_code(stack: Stack) -> str:
    """The innermost function of the user's own, if there is one."""
    call = next((call for call in stack if is_own(call.path)), stack[0])
    return f"{call.function} ({os.path.basename(call.path)})"


class Threads:
    def __init__(self, loop: EventLoop, name: str) -> None:
        self._loop, self._name = loop, name
        self._threads: dict[threading.Thread, Thread] = {}
        self._free = list(range(STAND_IN - 1, 0, -1))
        self._finished: dict[Hashable, Thread] = {}  # by task, until the event loop hears of it
        self._handovers = itertools.count()
        self._names = Names()
        self._growth = Growth()

    def begin_task(self, task: Any, label: Label) -> Thread | None:
        """On the task's thread, as is `end_task`."""
        thread = self._threads.get(threading.current_thread()) or self._open()
        if thread:
            thread.key, thread.op, thread.inputs = task.key, self._op_of(task), input_bytes(task)
            thread.began = time.monotonic()
            self.unblock(thread)
            thread.worker.run(thread.op, sum(thread.inputs) // _RECORD_BYTES)
            thread.worker.task(*label)
        return thread

    def end_task(self, thread: Thread, result_bytes: int) -> None:
        """Any task may read or make more input than it was seen to be given, and only its result shows how much."""
        size = self._growth.size_of(thread.op, thread.inputs, result_bytes, time.monotonic() - thread.began)
        if (unseen := max(1, size // _RECORD_BYTES) - sum(thread.inputs) // _RECORD_BYTES) > 0:
            thread.worker.add_records(unseen)
        thread.worker.wait()
        key, thread.key = thread.key, None
        if key is not None:
            self._finished[key] = thread

    def block(self) -> Thread | None:
        """The calling thread's task waits for the event loop, until `unblock`."""
        if thread := self._threads.get(threading.current_thread()):
            thread.worker.wait(thread.op)
        return thread

    def unblock(self, thread: Thread) -> None:
        seq = next(self._handovers)
        self._loop.worker.send(thread.number, TASK_CHANNEL, seq)
        thread.worker.recv(self._loop.number, TASK_CHANNEL, seq)

    def hand_back(self, key: Hashable) -> bool:
        """Returns whether the task was recorded to its end."""
        if (thread := self._finished.pop(key, None)) and thread.thread in self._threads:
            seq = next(self._handovers)
            thread.worker.send(self._loop.number, TASK_CHANNEL, seq)
            self._loop.worker.recv(thread.number, TASK_CHANNEL, seq)
        return thread is not None

    def secede(self, key: Hashable) -> None:
        """The task's thread has left the pool, usually to wait for other tasks."""
        for thread in list(self._threads.values()):
            if thread.key == key:
                self._end(thread)

    def busy(self) -> list[Thread]:
        return [thread for thread in list(self._threads.values()) if thread.key is not None]

    def tell_frames(self) -> None:
        busy = self.busy()
        for thread, stack in zip(busy, stacks_of(thread.thread for thread in busy)):
            if stack:
                self._loop.job.frame(thread.number, _place_in_code(stack))
                self._loop.job._tell_stack(thread.number, stack, thread.thread.native_id)

    def _op_of(self, task: Any) -> Operator:
        return self._loop.op(self._names.of(task.prefix, task.run_spec))

    def _open(self) -> Thread | None:
        for thread in list(self._threads.values()):
            if not thread.thread.is_alive():
                self._end(thread)
        if not self._free:
            return None
        place, current = self._free.pop(), threading.current_thread()
        number = self._loop.number + place
        worker = self._loop.job.worker(number, f"{self._name}, thread {place}", self._loop.process)
        worker.set_thread(threading.get_native_id())
        worker.wait()
        self._threads[current] = Thread(number, worker, current)
        return self._threads[current]

    def _end(self, thread: Thread) -> None:
        if self._threads.pop(thread.thread, None):
            thread.key = None
            thread.worker.end()
            self._free.append(thread.number - self._loop.number)
