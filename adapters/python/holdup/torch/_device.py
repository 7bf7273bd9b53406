"""Times a rank's steps on its CUDA device.

The host only queues kernels, and pays for them wherever it next synchronises. So each step puts a CUDA event in the
stream on which the model runs, and the adapter's thread records the step once the device has passed that event.
Nothing here waits for the device.

An event's time is that of the one before, plus what the device measured between them. It cannot be before the host
queued it or last saw it pending, nor after the host saw it done. Those bounds tie the two clocks together.
"""

from __future__ import annotations

import collections
import ctypes
import weakref
from typing import Any

import torch

from holdup.torch._clock import HostClock
from holdup.torch._communication import COLLECTIVE_PATIENCE_NS
from holdup.torch._rank import Rank
from holdup.torch._timeline import Collective, Step, Timeline

_POLL_NS = 4_000_000
_MOST_PENDING = 4096
_RELAXED_CAPTURE = 2  # CU_STREAM_CAPTURE_MODE_RELAXED


class DeviceClock(HostClock):
    def __init__(self, timeline: Timeline, stream: Any) -> None:
        super().__init__(timeline)
        self.stream = stream
        self.collective_in: dict[int, Collective] = {}  # the last in each other stream
        self._pending: collections.deque[tuple[Any, int, Step, tuple[Any, ...]]] = collections.deque()
        self._spare: list[Any] = []
        self._lost = 0
        self._last_event: Any = None
        self._last_t = self._seen_pending = 0
        self._is_thread_ready = False

    def record(self, step: Step, arguments: tuple[Any, ...]) -> None:
        if torch.cuda.is_current_stream_capturing():  # the work is not run now, but made into a graph
            return
        current = torch._C._cuda_getCurrentRawStream(self.stream.device_index)
        if step is Timeline.wait and current != self.stream.cuda_stream:
            self.collective_in[current] = arguments[0]
        if len(self._pending) >= _MOST_PENDING:
            self._lost += 1
            return
        if self._lost:
            self._queue(Timeline.lose, (self._lost,))
            self._lost = 0
        self._queue(step, arguments)

    def _queue(self, step: Step, arguments: tuple[Any, ...]) -> None:
        event = self._spare.pop() if self._spare else torch.cuda.Event(enable_timing=True)
        queued = self.timeline.now()
        event.record(self.stream)
        self._pending.append((event, queued, step, arguments))

    def catch_up(self) -> int:
        if not self._is_thread_ready:
            self._prepare_thread()
        while self._pending:
            event, queued, step, arguments = self._pending[0]
            asked = self.timeline.now()
            if not event.query():
                self._seen_pending = asked
                self.timeline.reach(asked)
                break
            t = queued
            if self._last_event is not None:
                t = self._last_t + round(self._last_event.elapsed_time(event) * 1e6)
                self._spare.append(self._last_event)
            self._last_t = min(max(t, queued, self._seen_pending, self._last_t), self.timeline.now())
            self._last_event = event
            self._pending.popleft()
            step(self.timeline, self._last_t, *arguments)
        else:
            self.timeline.reach(self.timeline.now() - _POLL_NS)
        return _POLL_NS

    def _prepare_thread(self) -> None:
        """By default a thread uses device 0, and a query from it spoils a graph that another thread is capturing."""
        ctypes.CDLL("libcuda.so.1").cuThreadExchangeStreamCaptureMode(ctypes.byref(ctypes.c_int(_RELAXED_CAPTURE)))
        torch.cuda.set_device(self.stream.device_index)
        self._is_thread_ready = True


def follow(rank: Rank, device: Any) -> None:
    """A model is about to run on this device. The rank's timeline is that of the first CUDA device."""
    if device.type != "cuda" or torch.version.hip:  # AMD's devices are called CUDA too, but have no such driver
        return
    if not torch.cuda.is_initialized() or torch.cuda.is_current_stream_capturing():
        return
    if isinstance(rank.clock, DeviceClock):
        if device.index == rank.clock.stream.device_index:
            rank.clock.stream = torch.cuda.current_stream(device)
    elif rank.clock:
        rank.clock = DeviceClock(rank.clock.timeline, torch.cuda.current_stream(device))


def watch_streams(rank: Rank) -> None:
    """FSDP runs collectives in streams of their own. The rank waits for one where its own stream waits for that."""
    collective_before: weakref.WeakKeyDictionary[Any, Collective] = weakref.WeakKeyDictionary()

    def before_event(stream: Any, *_: Any, **__: Any) -> Collective | None:
        return rank.clock.collective_in.get(stream.cuda_stream) if isinstance(rank.clock, DeviceClock) else None

    def after_event(collective: Collective, event: Any) -> None:
        if isinstance(event, torch.cuda.Event):
            collective_before[event] = collective

    def before_wait(stream: Any, event: Any) -> bool | None:
        collective = collective_before.get(event) if isinstance(event, torch.cuda.Event) else None
        if not collective or not isinstance(rank.clock, DeviceClock):
            return None
        if stream.cuda_stream != rank.clock.stream.cuda_stream:
            rank.clock.collective_in[stream.cuda_stream] = collective
            return None
        rank.record(Timeline.may_wait, collective, COLLECTIVE_PATIENCE_NS)
        return True

    rank.watch(torch.cuda.Stream, "record_event", before_event, after_event)
    rank.watch(torch.cuda.Stream, "wait_event", before_wait, lambda *_: rank.record(Timeline.resume))
