"""What one rank does, as its worker's events.

The rank is always in a phase, such as "forward", which a wait interrupts. PyTorch cannot say whether a call is going to
block, and a wait that was none would send the critical path to a rank that held nobody up. So such a wait is *held*:
it is recorded, with the time at which it began, only once it has outlasted its patience.

Invariants: at most one wait is held; every method settles it before it records a later event; times never go back.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import NamedTuple, Union

from holdup import Job, Worker

OTHER = "script code"


class Collective(NamedTuple):
    name: str
    group: int
    seq: int


class Message(NamedTuple):
    peer: int
    channel: int
    seq: int


class Sending(NamedTuple):
    receiver: int


class Receiving(NamedTuple):
    message: Message | None  # none if any sender will do


Wait = Union[Collective, Sending, Receiving]
Step = Callable[..., None]  # a method of Timeline


class Timeline:
    def __init__(self, job: Job, worker: Worker, number: int) -> None:
        self.now = job.now
        self._mark = functools.partial(job.planned, number)
        self.worker = worker
        self._op = functools.cache(job.op)
        self._phase = OTHER
        self._is_waiting = False
        self._held: tuple[int, int, Wait] | None = None  # its start, when it counts, and the wait

    def begin(self, t: int, phase: str, records: int = 0) -> None:
        self._release(t)
        self._phase, self._is_waiting = phase, False
        self.worker.run(self._op(phase), records, at=t)

    def wait(self, t: int, wait: Wait) -> None:
        self._release(t)
        self._is_waiting = True
        if isinstance(wait, Collective):
            self.worker.wait_group(self._op(wait.name), wait.group, wait.seq, at=t)
        elif isinstance(wait, Sending):
            self.worker.wait_on(self._op("send"), wait.receiver, at=t)
        else:
            self.worker.wait(self._op("recv"), at=t)
            if wait.message:
                self.worker.awaits(*wait.message, at=t)

    def may_wait(self, t: int, wait: Wait, patience_ns: int) -> None:
        self._release(t)
        self._held = t, t + patience_ns, wait

    def wait_for(self, t: int, phase: str, system: str) -> None:
        self._release(t)
        self.worker.wait_for(self._op(phase), self._op(system), at=t)

    def resume(self, t: int, *taken: Message) -> None:
        self._release(t)
        for message in taken:
            self.worker.recv(*message, at=t)
        if self._is_waiting:
            self.begin(t, self._phase)

    def send(self, t: int, message: Message) -> None:
        self._release(t)
        self.worker.send(*message, at=t)

    def finish_step(self, t: int, records: int) -> None:
        self._release(t)
        self.worker.output(records, at=t)
        self.begin(t, OTHER)

    def plan(self, t: int, name: str | None, limit_s: float) -> None:
        self._mark(name, limit_s, at=t)

    def lose(self, t: int, events: int) -> None:
        self._release(t)
        self.worker.lost(events, at=t)

    def reach(self, t: int) -> None:
        """Nothing more has happened by `t`."""
        if self._held and t >= self._held[1]:
            self._release(t)

    def _release(self, t: int) -> None:
        if self._held:
            (began, counts_from, wait), self._held = self._held, None
            if t >= counts_from:
                self.wait(began, wait)
