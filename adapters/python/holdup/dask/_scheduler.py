"""The scheduler numbers the workers, vouches for them, labels their tasks and puts out the job's results."""

from __future__ import annotations

import os
import sys
import time
from dataclasses import dataclass
from typing import Any

from holdup import Sign
from holdup.dask._calls import Calls
from holdup.dask._event_loop import NUMBERS_PER_WORKER, SCHEDULER, EventLoop, open_job
from holdup.dask._hooks import ANNOUNCEMENT, BATCH, PEERS, PROTOCOL, WELCOME, Message, guard
from holdup.dask._hooks import OTHER_WORK, RECORDED_WORK, is_failure, surround, surrounded_coroutine
from holdup.dask._labels import Labels
from holdup.dask._stream import Stream

_UNFINISHED = ("waiting", "queued", "no-worker", "processing")
_BLOCKS = 2**31 // NUMBERS_PER_WORKER - 1


@dataclass
class _Member:
    stream: Stream | None = None
    is_leaving: bool = False  # on purpose


@dataclass
class _Failures:
    """The results that have failed since the last that was ready."""

    since_ns: int
    first_graph: int
    recur: bool = False  # one graph that fails may be a step that the program can do without


def _is_recorded(worker: Any) -> bool:
    return bool(worker.extra.get(ANNOUNCEMENT) == PROTOCOL)


class SchedulerRecorder:
    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        given = os.environ.get("HOLDUP_JOB")
        self._name, self._program = given or "dask", None if given else f"{os.getcwd()} {sys.argv[0]}"
        self._members: dict[str, _Member] = {}  # by address
        self._numbers: dict[str, int] = {}  # of the members
        self._joined = self._graphs = 0
        self._failures: _Failures | None = None
        self._lacks_workers = False
        self._labels = Labels(scheduler.tasks)
        self._unrecorded: set[str] = set()  # the addresses of the others
        self._run = os.environ.get("HOLDUP_RUN") or scheduler.id  # the library would put the variable first
        self._job = open_job(self._name, self._run, self._program)
        if self._job:
            self._loop = EventLoop(self._job, SCHEDULER, "scheduler", "dask-scheduler")
            self._job.coordinate()
            self._install()

    def close(self) -> None:
        if self._job:
            self._loop.worker._end_in_doubt()  # a LocalCluster's runs in the program's own process
            self._loop.close()

    def _install(self) -> None:
        handlers, loop = self._scheduler.stream_handlers, self._loop
        handlers[BATCH] = self._receive_batch
        handlers["update-graph"] = surrounded_coroutine(
            handlers["update-graph"], lambda **_: loop.begin("update graph"), loop.end
        )
        surround(self._scheduler, "handle_worker", self._open_stream)
        surround(self._scheduler, "send_all", self._put_out_results)
        Calls(self._scheduler, loop, self._numbers)
        plugin = sys.modules["distributed"].SchedulerPlugin()
        plugin.add_worker, plugin.remove_worker = self._add_worker, self._remove_worker
        plugin.update_graph, plugin.log_event = self._add_graph, self._note_departure
        self._scheduler.add_plugin(plugin, name="holdup")
        loop.keep_telling(self._tell_backlog)

    def _tell_backlog(self) -> None:
        groups = self._scheduler.task_groups.values()
        unfinished = sum(group.states[state] for group in groups for state in _UNFINISHED)
        self._loop.worker.backlog(unfinished)
        if self._failures and self._failures.recur:
            self._loop.job.vital(SCHEDULER, Sign.HELD_NS, time.monotonic_ns() - self._failures.since_ns)
        self._tell_of_lacking_workers(unfinished > 0 and not any(group.states["processing"] for group in groups))
        if self._unrecorded:  # its waits for them must not read as a stall
            self._loop.worker.lost(len(self._unrecorded))
        self._tell_of_unrecorded_tasks()

    def _tell_of_lacking_workers(self, has_none_out: bool) -> None:
        """It has none, or none that its tasks may run on."""
        lacks = has_none_out and bool(self._scheduler.unrunnable or not self._scheduler.workers)
        if lacks != self._lacks_workers:
            self._lacks_workers = lacks
            self._loop.pause_for("a free worker" if lacks else None, "schedule")
            self._loop.end(self._loop.begin())

    def _tell_of_unrecorded_tasks(self) -> None:
        """If only such tasks run, as coroutines and those that have seceded, the cluster would seem to be starved."""
        workers = [worker for worker in self._scheduler.workers.values() if OTHER_WORK in worker.metrics]
        if any(worker.metrics[RECORDED_WORK] for worker in workers):
            return
        if unrecorded := sum(len(worker.executing) + worker.metrics[OTHER_WORK] for worker in workers):
            self._loop.worker.lost(unrecorded)

    @guard.hook
    def _add_worker(self, worker: str, **_: object) -> None:
        if not _is_recorded(self._scheduler.workers[worker]):
            guard.say("some Dask workers are not recorded: give them --preload holdup.dask, of the scheduler's version")
            # A vouch would have it accused of silence, and every window would wait for it.
            self._unrecorded.add(worker)
            self._loop.begin_gap("unrecorded Dask workers")
            return
        number = (self._joined % _BLOCKS + 1) * NUMBERS_PER_WORKER
        self._joined += 1
        self._loop.job.vouch(number, NUMBERS_PER_WORKER)
        send = self._scheduler.worker_send
        launch = {"job": self._name, "run": self._run, "program": self._program}
        send(worker, {"op": WELCOME, "number": number, **launch})
        send(worker, {"op": PEERS, "numbers": dict(self._numbers)})
        self._tell_members(worker, number)
        self._members[worker], self._numbers[worker] = _Member(), number

    @guard.hook
    def _note_departure(self, topic: str, event: object) -> None:
        """A worker's events have its address as their topic."""
        if topic in self._members and isinstance(event, dict):
            closes = event.get("action") == "closing-worker" and not is_failure(event.get("reason"))
            if closes or (event.get("action") == "remove-worker" and event.get("expected")):
                self._members[topic].is_leaving = True

    @guard.hook
    def _remove_worker(self, worker: str, **_: object) -> None:
        self._unrecorded.discard(worker)
        if not self._unrecorded:
            self._loop.end_gap()
        if member := self._members.pop(worker, None):
            self._loop.job.dismiss(self._numbers.pop(worker), lost=not member.is_leaving)
            self._tell_members(worker, None)
            if member.stream:
                member.stream.finish_batch()

    def _tell_members(self, worker: str, number: int | None) -> None:
        for address in self._members:
            self._scheduler.worker_send(address, {"op": PEERS, "numbers": {worker: number}})

    def _open_stream(self, comm: Any, worker: str) -> None:
        if member := self._members.get(worker):
            member.stream = Stream(self._loop, self._numbers[worker], comm, {"compute-task"}, self._label)

    def _label(self, assignments: list[Message]) -> object:
        return [(each["key"], *self._labels.of(each["key"])) for each in assignments]

    @guard.hook
    def _add_graph(self, _scheduler: object, *, keys: set[Any], priority: dict[Any, Any], **_: object) -> None:
        self._graphs += 1
        self._labels.add_graph(keys, priority)
        self._loop.worker.add_records(len(priority))

    @guard.hook
    def _receive_batch(self, worker: str, seq: int, tasks: int) -> None:
        if (member := self._members.get(worker)) and member.stream:
            member.stream.receive(seq, "schedule")
            self._loop.worker.add_records(tasks)

    def _put_out_results(self, client_msgs: dict[str, list[Message]], worker_msgs: object) -> None:
        news = {message["op"] for messages in client_msgs.values() for message in messages}
        if "key-in-memory" in news:
            self._failures = None
            self._loop.worker.output()
        elif "task-erred" in news:
            self._failures = self._failures or _Failures(time.monotonic_ns(), self._graphs)
            self._failures.recur |= self._graphs > self._failures.first_graph
