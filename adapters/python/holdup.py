"""holdup's client library for Python. include/holdup/holdup.h documents each call.

It loads $HOLDUP_LIBRARY, or else libholdup.so.0 from the loader's path. A job that is turned off or closed, and a
worker that has ended, ignore every call.
"""

from __future__ import annotations

import ctypes
import functools
import os
from ctypes import c_char_p, c_size_t, c_uint32, c_uint64, c_void_p
from typing import NamedTuple, NewType

Operator = NewType("Operator", int)
NO_OP = Operator(0)


class Counters(NamedTuple):
    """Events. The first is always the sum of the others."""

    recorded: int
    acknowledged: int
    dropped: int
    refused: int
    buffered: int


class _Options(ctypes.Structure):
    _fields_ = [
        ("size", c_size_t),
        ("job", c_char_p),
        ("workers", c_uint32),
        ("run", c_char_p),
        ("cluster", c_char_p),
        ("credentials", c_char_p),
        ("buffer_bytes", c_size_t),
        ("ring_events", c_uint32),
    ]


_RawCounters = c_uint64 * len(Counters._fields)
_SIGNATURES: dict[str, tuple[type | None, list[type]]] = {
    "open": (c_void_p, [c_void_p]),
    "error": (c_char_p, []),
    "read_counters": (None, [c_void_p, c_void_p]),
    "problem": (c_size_t, [c_void_p, c_char_p, c_size_t]),
    "operator": (c_uint32, [c_void_p, c_char_p]),
    "worker_open": (c_void_p, [c_void_p, c_uint32, c_char_p, c_char_p, c_char_p]),
    "run": (None, [c_void_p, c_uint32, c_uint64]),
    "add_records": (None, [c_void_p, c_uint64]),
    "wait": (None, [c_void_p, c_uint32]),
    "wait_for": (None, [c_void_p, c_uint32, c_uint32]),
    "wait_on": (None, [c_void_p, c_uint32, c_uint32]),
    "wait_group": (None, [c_void_p, c_uint32, c_uint32, c_uint64]),
    "send": (None, [c_void_p, c_uint32, c_uint32, c_uint64]),
    "recv": (None, [c_void_p, c_uint32, c_uint32, c_uint64]),
    "output": (None, [c_void_p]),
    "backlog": (None, [c_void_p, c_uint64]),
    "lost": (None, [c_void_p, c_uint64]),
    "end": (None, [c_void_p]),
}


@functools.cache
def _library() -> ctypes.PyDLL:
    """Its calls keep the interpreter's lock: giving it up would let other threads delay the caller."""
    library = ctypes.PyDLL(os.environ.get("HOLDUP_LIBRARY") or "libholdup.so.0")
    for name, signature in _SIGNATURES.items():
        function = getattr(library, f"holdup_{name}")
        function.restype, function.argtypes = signature
    return library


def _text(text: str | None) -> bytes | None:
    return None if text is None else os.fsencode(text)


def _checked(handle: int | None) -> int | None:
    if handle is None and (reason := _library().holdup_error()):
        raise ValueError(os.fsdecode(reason))
    return handle


class Worker:
    """One thread of execution; get it from `Job.worker`. The end of a `with` block ends it."""

    def __init__(self, handle: int | None, siblings: set[Worker]) -> None:
        self._c = _library()
        self._handle = c_void_p(handle)  # cleared in place, so that a call in flight on another thread sees it
        self._siblings = siblings
        siblings.add(self)

    def __enter__(self) -> Worker:
        return self

    def __exit__(self, *_: object) -> None:
        self.end()

    def run(self, op: Operator, records: int = 0) -> None:
        self._c.holdup_run(self._handle, op, records)

    def add_records(self, records: int) -> None:
        self._c.holdup_add_records(self._handle, records)

    def wait(self, op: Operator = NO_OP) -> None:
        self._c.holdup_wait(self._handle, op)

    def wait_for(self, op: Operator, system: Operator) -> None:
        """`system` comes from `Job.op`, as an operator does."""
        self._c.holdup_wait_for(self._handle, op, system)

    def wait_on(self, op: Operator, worker: int) -> None:
        self._c.holdup_wait_on(self._handle, op, worker)

    def wait_group(self, op: Operator, group: int, seq: int) -> None:
        self._c.holdup_wait_group(self._handle, op, group, seq)

    def send(self, to: int, ch: int, seq: int) -> None:
        self._c.holdup_send(self._handle, to, ch, seq)

    def recv(self, sender: int, ch: int, seq: int) -> None:
        self._c.holdup_recv(self._handle, sender, ch, seq)

    def output(self) -> None:
        self._c.holdup_output(self._handle)

    def backlog(self, records: int) -> None:
        self._c.holdup_backlog(self._handle, records)

    def lost(self, events: int) -> None:
        self._c.holdup_lost(self._handle, events)

    def end(self) -> None:
        handle, self._handle.value = self._handle.value, None
        self._c.holdup_end(handle)
        self._siblings.discard(self)


class Job:
    """This process's part of a job of `workers` workers. The end of a `with` block closes it.

    It raises ValueError for invalid options, and does not wait for a cluster. After a fork, open it again.
    """

    def __init__(
        self,
        name: str,
        workers: int,
        *,
        run: str | None = None,
        cluster: str | None = None,
        credentials: str | None = None,
        buffer_bytes: int = 0,
        ring_events: int = 0,
    ) -> None:
        self._c = _library()
        self._workers: set[Worker] = set()
        places = _text(run), _text(cluster), _text(credentials)
        options = _Options(ctypes.sizeof(_Options), _text(name), workers, *places, buffer_bytes, ring_events)
        self._handle = c_void_p(_checked(self._c.holdup_open(ctypes.byref(options))))

    def __enter__(self) -> Job:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def op(self, name: str) -> Operator:
        """Call it once a name."""
        return Operator(self._c.holdup_operator(self._handle, _text(name)))

    def worker(
        self, number: int, name: str | None = None, process: str | None = None, host: str | None = None
    ) -> Worker:
        handle = self._c.holdup_worker_open(self._handle, number, _text(name), _text(process), _text(host))
        return Worker(_checked(handle), self._workers)

    def counters(self) -> Counters:
        counters = _RawCounters()
        self._c.holdup_read_counters(self._handle, counters)
        return Counters(*counters)

    def problem(self) -> str:
        """Why events are not being acknowledged; empty when they are."""
        text = ctypes.create_string_buffer(1024)
        self._c.holdup_problem(self._handle, text, len(text))
        return os.fsdecode(text.value)

    def close(self, flush_s: float = 2) -> Counters:
        """Ends the open workers, and waits up to `flush_s` for acknowledgements while other threads run on."""
        for worker in list(self._workers):
            worker.end()
        handle, self._handle.value = self._handle.value, None
        counters = _RawCounters()
        ctypes.CDLL(self._c._name).holdup_close(c_void_p(handle), c_uint32(int(flush_s * 1000)), counters)
        return Counters(*counters)
