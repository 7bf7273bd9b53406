"""Jobs, workers and relays, and how the end of a block or of the process ends them."""

from __future__ import annotations

import atexit
import ctypes
import enum
import errno
import functools
import math
import os
import signal
import sys
import threading
from collections.abc import Callable, Sequence
from ctypes import c_uint32, c_uint64, c_void_p
from types import FrameType
from typing import Any, NamedTuple, NewType, NoReturn

from holdup._library import Options, TurnedOff, load
from holdup._stacks import Sampler, Stack, describe, stack_from

Operator = NewType("Operator", int)
NO_OP = Operator(0)
_UNTOLD = -1
_NO_THREAD = -1
_NEXT_SEQ = 2**64 - 1
_ENDLESS_ROOM = 2**32 - 1
_LONGEST_LIMIT_MS = 2**63
_FLUSH_S = 2
_LONGEST_FLUSH_MS = 2**32 - 1


class Counters(NamedTuple):
    """Events. The first is always the sum of the others."""

    recorded: int
    acknowledged: int
    dropped: int
    refused: int
    buffered: int


class Sign(enum.IntEnum):
    """A vital sign, for `Job.vital`."""

    SAMPLED_NS = 0
    CPU_NS = 1
    RUN_QUEUE_NS = 2
    MAJOR_FAULTS = 3
    THROTTLED_NS = 4
    STOPPED_NS = 5
    RUNTIME_PAUSE_NS = 6
    STEAL_NS = 7
    TCP_SEGMENTS = 8
    RETRANSMISSIONS = 9
    BACKLOG = 10
    RECORDS_OUT = 11
    WATERMARK_MS = 12
    UPLOAD_NS = 13
    FAILURES = 14
    INPUT_MS = 15
    REPLY_NS = 16
    FAILED_CHECKPOINTS = 17
    UNSTORED_CHECKPOINTS = 18
    STATE_NS = 19
    UNANSWERED_NS = 20
    HELD_NS = 21
    PROCESS_CPU_NS = 22
    STUCK_NS = 23


_RawCounters = c_uint64 * len(Counters._fields)


def _text(text: str | None) -> bytes | None:
    return None if text is None else os.fsencode(text)


@functools.cache
def _array_type(element: Any, length: int) -> Any:
    """ctypes would make it again after each collection, and leave it for the next."""
    return element * length


def _checked(handle: int | None) -> int | None:
    if handle is None and (reason := load().holdup_error()):
        raise ValueError(os.fsdecode(reason))
    return handle


class _Ending(enum.Enum):
    FINISHED = enum.auto()
    FAILED = enum.auto()
    STOPPED = enum.auto()  # on purpose


def _ending_with(status: object) -> _Ending:
    if status in (128 + signal.SIGHUP, 128 + signal.SIGINT, 128 + signal.SIGTERM):
        return _Ending.STOPPED
    return _Ending.FINISHED if status in (None, 0) else _Ending.FAILED


def _ending_by(error: BaseException | None) -> _Ending:
    """Cancelling a task or closing a generator is no failure."""
    if isinstance(error, SystemExit):
        return _ending_with(error.code)
    if isinstance(error, KeyboardInterrupt):
        return _Ending.STOPPED
    return _Ending.FAILED if isinstance(error, Exception) else _Ending.FINISHED


def _is_exiting() -> bool:
    """In an exit handler, which cannot see the status."""
    return threading.current_thread() is threading.main_thread() and not threading.main_thread().is_alive()


def _is_dying() -> bool:
    """Of an uncaught exception.

    Whatever shows an exception keeps its traceback, but only one that reached the top of a program ended that. A prompt
    goes on, and so may a program that embeds Python.
    """
    traceback = getattr(sys, "last_traceback", None)
    if traceback is None or not _is_exiting() or hasattr(sys, "ps1") or getattr(sys, "orig_argv", None) == []:
        return False
    top = traceback.tb_frame
    return top.f_back is None and top.f_code.co_name in ("<module>", "_run_module_as_main")


def _ending_so_far() -> _Ending:
    return _ending_by(sys.last_value) if _is_dying() else _Ending.FINISHED


def _may_be_failing() -> bool:
    """A failure unwinds by cancelling tasks, closing generators and running `finally` blocks, as a success may too."""
    return sys.exc_info()[1] is not None or _is_exiting()


_open_jobs: set[Job] = set()


def _withdraw_closed_ends() -> None:
    if load.cache_info().currsize:
        ctypes.CDLL(load()._name).holdup_withdraw_closed_ends(c_uint32(_FLUSH_S * 1000))


@atexit.register
def _close_jobs_after_an_interrupt() -> None:
    """The library sees the status of a failure, but after an interrupt Python ends by the signal."""
    if _ending_so_far() is _Ending.STOPPED:
        for job in list(_open_jobs):
            job.close()


def _is_child_of_multiprocessing() -> bool:
    if (processes := sys.modules.get("multiprocessing.process")) is None:
        return False
    importing_main = getattr(processes.current_process(), "_inheriting", False)
    return importing_main or processes.parent_process() is not None


@functools.cache
def _close_jobs_at_os_exit() -> None:
    """A child of `multiprocessing` ends with os._exit, which the library cannot see. Nothing else knows its status."""
    os_exit = os._exit

    @functools.wraps(os_exit)
    def close_and_exit(status: int) -> NoReturn:
        try:
            for job in list(_open_jobs):
                job._close(_FLUSH_S, _ending_with(status))
            if _ending_with(status) is _Ending.FAILED:
                _withdraw_closed_ends()
        finally:
            os_exit(status)

    close_and_exit.__module__ = "os"  # where pickle looks for it
    os._exit = close_and_exit


class _Handle:
    """One that the library frees, which threads and signal handlers may race to give up.

    Reading a `c_void_p` and calling the library is one step, under the interpreter's lock. So pointers are cleared in
    place and never copied, and nothing here waits.
    """

    def __init__(self, address: int | None) -> None:
        self.for_use = c_void_p(address)
        self.for_release = c_void_p(address)
        self._claims = iter([True])

    def claim(self) -> bool:
        """Ends its use. True for only one caller, who releases it."""
        self.for_use.value = None
        return next(self._claims, False)

    def clear(self) -> None:
        self.for_use.value = self.for_release.value = None


class Worker:
    """One thread of execution; get it from `Job.worker`. The end of a `with` block ends it. If an exception leaves the
    block, the worker is reported as silent, as after a crash.
    """

    def __init__(self, job: Job, handle: int | None, number: int) -> None:
        self._c = job._c
        self._number = number
        self._job = job
        self._owned = _Handle(handle)
        self._handle = self._owned.for_use
        job._workers.add(self)

    def __enter__(self) -> Worker:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        self._leave(_ending_by(error))

    def run(self, op: Operator, records: int = 0, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_run(self._handle, op, records)
        else:
            self._c.holdup_run_at(self._handle, at, op, records)

    def add_records(self, records: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_add_records(self._handle, records)
        else:
            self._c.holdup_add_records_at(self._handle, at, records)

    def task(self, partition: int | None = None, round: int | None = None, *, at: int | None = None) -> None:
        told = _UNTOLD if partition is None else partition, _UNTOLD if round is None else round
        if at is None:
            self._c.holdup_task(self._handle, *told)
        else:
            self._c.holdup_task_at(self._handle, at, *told)

    def key(self, op: Operator, key: object, records: int = 1) -> None:
        """A key that is not `bytes` goes by its `str`."""
        data = key if isinstance(key, bytes) else str(key).encode(errors="backslashreplace")
        self._c.holdup_key(self._handle, op, data, len(data), max(records, 0))

    def wait(self, op: Operator = NO_OP, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_wait(self._handle, op)
        else:
            self._c.holdup_wait_at(self._handle, at, op)

    def wait_for(self, op: Operator, system: Operator, *, at: int | None = None) -> None:
        """`system` comes from `Job.op`, as an operator does."""
        if at is None:
            self._c.holdup_wait_for(self._handle, op, system)
        else:
            self._c.holdup_wait_for_at(self._handle, at, op, system)

    def wait_on(self, op: Operator, worker: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_wait_on(self._handle, op, worker)
        else:
            self._c.holdup_wait_on_at(self._handle, at, op, worker)

    def wait_group(self, op: Operator, group: int, seq: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_wait_group(self._handle, op, group, seq)
        else:
            self._c.holdup_wait_group_at(self._handle, at, op, group, seq)

    def awaits(self, sender: int, ch: int, seq: int | None = None, *, at: int | None = None) -> None:
        """Without a `seq`, the wait is for the channel's next message."""
        seq = _NEXT_SEQ if seq is None else seq
        if at is None:
            self._c.holdup_awaits(self._handle, sender, ch, seq)
        else:
            self._c.holdup_awaits_at(self._handle, at, sender, ch, seq)

    def send(self, to: int, ch: int, seq: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_send(self._handle, to, ch, seq)
        else:
            self._c.holdup_send_at(self._handle, at, to, ch, seq)

    def recv(self, sender: int, ch: int, seq: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_recv(self._handle, sender, ch, seq)
        else:
            self._c.holdup_recv_at(self._handle, at, sender, ch, seq)

    def take(self, producer: int, made_t: int = 0, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_take(self._handle, producer, made_t)
        else:
            self._c.holdup_take_at(self._handle, at, producer, made_t)

    def output(self, records: int = 0, input_t: int = 0, *, at: int | None = None) -> None:
        """`input_t` is in nanoseconds since the Unix epoch, as `Job.now` gives it."""
        if at is None:
            self._c.holdup_output_records(self._handle, records, input_t)
        else:
            self._c.holdup_output_records_at(self._handle, at, records, input_t)

    def backlog(self, records: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_backlog(self._handle, records)
        else:
            self._c.holdup_backlog_at(self._handle, at, records)

    def lost(self, events: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_lost(self._handle, events)
        else:
            self._c.holdup_lost_at(self._handle, at, events)

    def set_thread(self, native_id: int | None) -> None:
        """`native_id` is as `threading.get_native_id` gives it. With None, no thread is sampled."""
        self._c.holdup_set_thread(self._handle, _NO_THREAD if native_id is None else native_id)

    def sample_stacks(self) -> None:
        """Has the calling thread's stack sampled for this worker, in the background, until the worker ends."""
        job = self._job
        if self._handle and job._process == os.getpid():
            if not job._samplers:
                job._samplers.append(Sampler(job._tell_stack, lambda: bool(job._handle)))
            job._samplers[0].watched[self._number] = threading.current_thread()

    def advance(self, t: int) -> None:
        self._c.holdup_advance(self._handle, t)

    def set_clock(self, t: int, offset_ns: int, uncertainty_ns: int) -> None:
        self._c.holdup_set_clock(self._handle, t, offset_ns, uncertainty_ns)

    def room(self) -> int:
        return int(self._c.holdup_room(self._handle)) if self._handle else _ENDLESS_ROOM

    def end(self, *, at: int | None = None) -> None:
        self._leave(_Ending.FINISHED, at=at)

    def abandon(self) -> None:
        self._leave(_Ending.FAILED)

    def terminate(self) -> None:
        """It was stopped on purpose before it had finished. It is missing, but that is no fault."""
        self._leave(_Ending.STOPPED)

    def _forget(self) -> None:
        self._job._workers.discard(self)
        for sampler in self._job._samplers:
            sampler.watched.pop(self._number, None)

    def _end_in_doubt(self) -> None:
        """For an engine's clean-up, after which the program may still fail."""
        self._leave(_Ending.FINISHED, in_doubt=True)

    def _leave(self, ending: _Ending, at: int | None = None, in_doubt: bool = False) -> None:
        if not self._owned.claim():
            return
        if at is not None:
            self._c.holdup_end_at(self._owned.for_release, at)
        elif ending is _Ending.FAILED:
            self._c.holdup_abandon(self._owned.for_release)
        elif ending is _Ending.STOPPED:
            self._c.holdup_terminate(self._owned.for_release)
        elif in_doubt or _may_be_failing():
            self._c.holdup_end_in_doubt(self._job._owned.for_release, self._owned.for_release)
        else:
            self._c.holdup_end(self._owned.for_release)
        self._forget()


class Relay:
    """For a thread that sends on workers' behalf; get it from `Job.relay`. The end of a `with` block closes it."""

    def __init__(self, job: Job, handle: int | None) -> None:
        self._c = job._c
        self._job = job
        self._owned = _Handle(handle)
        self._handle = self._owned.for_use
        job._relays.add(self)

    def __enter__(self) -> Relay:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def send(self, sender: int, to: int, ch: int, seq: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_relay_send(self._handle, sender, to, ch, seq)
        else:
            self._c.holdup_relay_send_at(self._handle, at, sender, to, ch, seq)

    def close(self) -> None:
        if self._owned.claim():
            self._c.holdup_relay_close(self._owned.for_release)
            self._job._relays.discard(self)


class Job:
    """This process's part of a job of `workers` workers, or with 0, of one whose workers come and go. The end of a
    `with` block closes it, and so does the end of the process. After an exception or a failing exit, its open workers
    are reported as silent.

    It raises ValueError for invalid options, but with malformed addresses or credentials it only records nothing. It
    does not wait for a cluster. After a fork, open it again.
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
        paced_from_ns: int = 0,
        quiet: bool = False,
        program: str | None = None,
        objectives: str | None = None,
        labels: str | None = None,
    ) -> None:
        turned_off = os.environ.get("HOLDUP_DISABLE", "") not in ("", "0")
        self._c: Any = TurnedOff() if turned_off else load()
        self._process = os.getpid()
        self._workers: set[Worker] = set()
        self._relays: set[Relay] = set()
        self._samplers: list[Sampler] = []  # threads may race to make one, and then the first is used
        self._bad_settings = ""
        places = _text(run), _text(cluster), _text(credentials)
        options = Options(ctypes.sizeof(Options), _text(name), workers, *places, buffer_bytes, ring_events)
        options.paced_from_ns, options.quiet, options.program = paced_from_ns, quiet, _text(program)
        options.objectives, options.labels = _text(objectives), _text(labels)
        self._owned = _Handle(None if turned_off else self._open(options))
        self._handle = self._owned.for_use
        if self._handle:
            _open_jobs.add(self)
        if self._handle and _is_child_of_multiprocessing():
            _close_jobs_at_os_exit()

    def _open(self, options: Options) -> int | None:
        call = ctypes.PyDLL(self._c._name, use_errno=True).holdup_open
        call.restype = c_void_p
        ctypes.set_errno(0)
        handle = call(ctypes.byref(options))
        if handle is not None or ctypes.get_errno() != errno.EDESTADDRREQ:
            return _checked(handle)
        self._bad_settings = os.fsdecode(self._c.holdup_error())
        return None

    def __enter__(self) -> Job:
        return self

    def __exit__(self, _type: object, error: BaseException | None, _traceback: object) -> None:
        self._close(_FLUSH_S, _ending_by(error))

    def now(self) -> int:
        """The clock that stamps events, in nanoseconds since the Unix epoch; 0 if the job records nothing."""
        return int(self._c.holdup_now(self._handle))

    def should_run(self) -> None:
        """The job pages if it vanishes with no word. For a program that closes it at any stop on purpose."""
        self._c.holdup_should_run(self._handle)

    def op(self, name: str) -> Operator:
        """Call it once a name."""
        return Operator(self._c.holdup_operator(self._handle, _text(name)))

    def worker(
        self, number: int, name: str | None = None, process: str | None = None, host: str | None = None
    ) -> Worker:
        if self._process != os.getpid():
            return Worker(self, None, number)
        handle = self._c.holdup_worker_open(self._handle, number, _text(name), _text(process), _text(host))
        worker = Worker(self, _checked(handle), number)
        if not self._handle:  # it may have been closed before it knew of this worker
            worker._owned.clear()
        return worker

    def vouch(self, first: int, count: int = 1) -> None:
        self._as_coordinator(self._c.holdup_vouch, first, count)

    def adopt(self, first: int, count: int = 1) -> None:
        self._as_coordinator(self._c.holdup_adopt, first, count)

    def dismiss(self, worker: int, *, lost: bool = False) -> None:
        self._as_coordinator(self._c.holdup_dismiss, worker, lost)

    def coordinate(self) -> None:
        self._as_coordinator(self._c.holdup_coordinate)

    def _as_coordinator(self, call: Callable[..., int], *arguments: int) -> None:
        if self._handle and self._process == os.getpid():
            _checked(call(self._handle, *arguments) or None)

    def relay(self) -> Relay:
        if self._process != os.getpid():
            return Relay(self, None)
        relay = Relay(self, _checked(self._c.holdup_relay_open(self._handle)))
        if not self._handle:
            relay._owned.clear()
        return relay

    def vital(self, worker: int, sign: Sign, value: int, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_vital(self._handle, worker, sign, value)
        else:
            self._c.holdup_vital_at(self._handle, worker, at, sign, value)

    def frame(self, worker: int, text: str, *, at: int | None = None) -> None:
        if at is None:
            self._c.holdup_frame(self._handle, worker, _text(text))
        else:
            self._c.holdup_frame_at(self._handle, worker, at, _text(text))

    def planned(self, worker: int, name: str | None, limit_s: float = 0, *, at: int | None = None) -> None:
        """From now the worker is in planned work of this name, or in none. That is no fault until it outlasts
        `limit_s`, or if that is 0 lasts far longer than it has before.
        """
        limit_ms = math.ceil(min(limit_s * 1000, _LONGEST_LIMIT_MS)) if limit_s > 0 else 0
        if at is None:
            self._c.holdup_planned(self._handle, worker, _text(name), limit_ms)
        else:
            self._c.holdup_planned_at(self._handle, worker, at, _text(name), limit_ms)

    def stack(
        self, worker: int, frames: Sequence[str], own: int = 0, remote: str = "", *, at: int | None = None
    ) -> None:
        texts = _array_type(ctypes.c_char_p, len(frames))(*map(_text, frames))
        if at is None:
            self._c.holdup_stack(self._handle, worker, texts, len(texts), own, _text(remote))
        else:
            self._c.holdup_stack_at(self._handle, worker, at, texts, len(texts), own, _text(remote))

    def stack_of(self, worker: int, innermost: FrameType, native_id: int | None = None) -> None:
        """`stack` for a frame of Python's. With its thread's `native_id`, a blocking call names its remote address."""
        self._tell_stack(worker, stack_from(innermost), native_id)

    def _tell_stack(self, worker: int, stack: Stack, native_id: int | None) -> None:
        remote = _array_type(ctypes.c_char, 128)()
        if native_id:
            self._c.holdup_remote_address(native_id, remote, len(remote))
        self.stack(worker, *describe(stack), os.fsdecode(remote.value))

    def runtime_paused(self, paused: bool) -> None:
        self._c.holdup_runtime_paused(self._handle, paused)

    def counters(self) -> Counters:
        counters = _RawCounters()
        self._c.holdup_read_counters(self._handle, counters)
        return Counters(*counters)

    def problem(self) -> str:
        """Why events are not being acknowledged; empty when they are."""
        if self._handle and self._process != os.getpid():
            return "the job was opened before a fork: open it again in this process"
        text = ctypes.create_string_buffer(1024)
        self._c.holdup_problem(self._handle, text, len(text))
        return os.fsdecode(text.value) or self._bad_settings

    def close(self, flush_s: float = _FLUSH_S) -> Counters:
        """Ends the open workers, and waits up to `flush_s` for acknowledgements while other threads run on."""
        return self._close(flush_s, _ending_so_far())

    def _close(self, flush_s: float, ending: _Ending) -> Counters:
        flush_ms = c_uint32(int(min(max(flush_s * 1000, 0), _LONGEST_FLUSH_MS)))
        counters = _RawCounters()
        if ending is _Ending.FAILED:
            self._c.holdup_withdraw_ends(self._handle)
        if self._owned.claim() and self._owned.for_release:
            for worker in list(self._workers):
                worker._leave(ending)
                worker._owned.clear()  # another thread may be about to end it
            for relay in list(self._relays):
                relay._owned.clear()
            handle = c_void_p(self._owned.for_release.value)
            self._owned.clear()
            ctypes.CDLL(self._c._name).holdup_close(handle, flush_ms, counters)
        _open_jobs.discard(self)
        return Counters(*counters)
