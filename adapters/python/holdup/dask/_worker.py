"""A Dask worker records nothing until the scheduler has welcomed it, with the job's name and its numbers."""

from __future__ import annotations

import asyncio
import functools
import time
from collections.abc import Hashable, Sequence
from importlib import import_module
from typing import Any

from holdup import Job, Operator
from holdup.dask._calls import Calls
from holdup.dask._event_loop import CHORES, SCHEDULER, EventLoop, open_job
from holdup.dask._hooks import ANNOUNCEMENT, BATCH, PEERS, PROTOCOL, WELCOME, Message, guard
from holdup.dask._hooks import OTHER_WORK, RECORDED_WORK, is_failure, surround, surrounded_coroutine
from holdup.dask._labels import Label, forget_others
from holdup.dask._stream import Stream
from holdup.dask._threads import Thread, Threads

_WELCOME_DUE_S = 10
_JUST_NOW_S = 1
_SHUFFLE_WAITS = frozenset({"_write_to_comm", "_barrier"})  # in these a task waits for other workers
_TASK_ENDINGS = frozenset({"ExecuteSuccessEvent", "ExecuteFailureEvent", "RescheduleEvent"})

_members: dict[str, _Member] = {}  # this process's, by address


class WorkerRecorder:
    """Its handlers stay, even if it records nothing: an operation with no handler would close the worker."""

    def __init__(self, worker: Any) -> None:
        self._worker = worker
        self._member: _Member | None = None
        self._overdue = asyncio.get_running_loop().call_later(_WELCOME_DUE_S, self._complain)
        worker.stream_handlers.update({WELCOME: self._join, PEERS: lambda **_: None, BATCH: lambda **_: None})
        worker.startup_information[ANNOUNCEMENT] = lambda _: PROTOCOL

    def close(self) -> None:
        if self._member:
            self._member.close()

    @guard.hook
    def _join(self, job: str, run: str, number: int, program: str | None) -> None:
        self._overdue.cancel()
        if opened := open_job(job, run, program):
            self._member = _Member(self._worker, opened, number)

    @guard.hook
    def _complain(self) -> None:
        if self._worker.status.name == "running":
            guard.say("not recording Dask: the scheduler is not recording. Does it have --preload holdup.dask?")


class _Member:
    def __init__(self, worker: Any, job: Job, number: int) -> None:
        name = f"Dask worker {worker.name}"
        self._worker, self._address, self._tasks = worker, worker.address, worker.state.tasks
        self._loop = EventLoop(job, number, name, "dask-worker")
        self._peers = {worker.scheduler.address: SCHEDULER}
        self._labels: dict[Hashable, Label] = {}
        self._stream = Stream(self._loop, SCHEDULER, worker.batched_stream.comm, {"task-finished", "task-erred"}, len)
        self.threads = Threads(self._loop, name)
        self._ended_at = {RECORDED_WORK: 0.0, OTHER_WORK: 0.0}
        self._actors_calls = 0
        worker.metrics[RECORDED_WORK] = lambda _: len(self.threads.busy()) + self._has_just_ended(RECORDED_WORK)
        worker.metrics[OTHER_WORK] = lambda _: self._actors_calls + self._has_just_ended(OTHER_WORK)
        worker.handlers["actor_execute"] = surrounded_coroutine(
            worker.handlers["actor_execute"], self._begin_actors_call, self._end_actors_call
        )
        Calls(worker, self._loop, self._peers)
        _members[self._address] = self
        _hook_modules()
        worker.stream_handlers.update({PEERS: self._note_peers, BATCH: self._receive_batch})
        surround(worker, "handle_stimulus", self._begin_stimulus, self._loop.end)
        surround(worker, "close", _note_failure)
        surround(worker, "_update_latency", self._loop.note_contact)  # at the reply to each heartbeat
        if hasattr(worker.data, "slow_to_fast"):
            self._hook_spilling(worker.data)
        self._loop.keep_telling(self.threads.tell_frames)

    def close(self) -> None:
        _members.pop(self._address, None)
        self._loop.close()

    def begin_task(self, key: Hashable) -> Thread | None:
        task = self._tasks.get(key)
        return self.threads.begin_task(task, self._labels.pop(key, (None, None))) if task else None

    def _has_just_ended(self, work: str) -> bool:
        return time.monotonic() < self._ended_at[work] + _JUST_NOW_S

    def _begin_actors_call(self, **_: object) -> bool:
        self._actors_calls += 1
        return True

    def _end_actors_call(self, *_: object) -> None:
        self._actors_calls -= 1
        self._ended_at[OTHER_WORK] = time.monotonic()

    def _hook_spilling(self, buffer: Any) -> None:
        loop = self._loop
        surround(buffer, "slow_to_fast", lambda *_: loop.go_on("read spilled data"), loop.end)
        place = buffer.fast.on_evict.index(buffer.fast_to_slow)
        surround(buffer, "fast_to_slow", lambda *_: loop.go_on("spill to disk"), loop.end)
        buffer.fast.on_evict[place] = buffer.fast_to_slow

    @guard.hook
    def _note_peers(self, numbers: dict[str, int | None]) -> None:
        for address, number in numbers.items():
            if number:
                self._peers[address] = number
            else:
                self._peers.pop(address, None)

    @guard.hook
    def _receive_batch(self, seq: int, tasks: Sequence[tuple[Hashable, int | None, int | None]]) -> None:
        self._stream.receive(seq, CHORES)
        forget_others(self._labels, self._tasks)
        for key, partition, round in tasks:
            self._labels[key] = partition, round

    def _begin_stimulus(self, event: Any = None, *_: object) -> Operator | None:
        kind = type(event).__name__
        if kind in _TASK_ENDINGS:
            if self.threads.hand_back(event.key):
                self._ended_at[RECORDED_WORK] = time.monotonic()
            elif kind == "ExecuteSuccessEvent":
                self._ended_at[OTHER_WORK] = time.monotonic()
            return self._loop.begin()
        if kind in ("PauseEvent", "UnpauseEvent"):
            self._loop.pause_for("memory" if self._worker.status.name == "paused" else None)  # or it is retiring
            return self._loop.begin()
        if kind == "SecedeEvent":
            self.threads.secede(event.key)
        return None


def _note_failure(*_: object, reason: str = "", **__: object) -> None:
    if is_failure(reason):
        guard.stay_out("the worker has failed")


def _begin_task(_task: object, _data: object, state: dict[str, Any], key: Hashable, *_: object) -> object:
    member = _members.get(state["worker"].address)
    thread = member and member.begin_task(key)
    return (member, thread) if thread else None


def _end_task(begun: tuple[_Member, Thread], outcome: Message | None) -> None:
    begun[0].threads.end_task(begun[1], outcome.get("nbytes", 0) if outcome else 0)


def _block(_loop: object, coroutine: Any, *_: object, **__: object) -> object:
    if getattr(coroutine, "__name__", "") in _SHUFFLE_WAITS:
        for member in list(_members.values()):
            if thread := member.threads.block():
                return member, thread
    return None


@functools.cache
def _hook_modules() -> None:
    """Dask calls no plugin on a task's thread."""
    surround(import_module("distributed.worker"), "_run_task", _begin_task, _end_task)
    for name in "distributed.shuffle._core", "distributed.shuffle._worker_plugin":
        surround(import_module(name), "sync", _block, lambda begun, _: begun[0].threads.unblock(begun[1]))
