"""The PyTorch adapter's timing of a CUDA device, against a model of one. That has no call that waits."""

import importlib
import sys
from collections.abc import Iterator
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from holdup.torch._timeline import Collective, Timeline

MS = 1_000_000
ROUND = Collective("all_reduce", 0, 1)


class Device:
    """It runs what is queued in order, and its clock gains a thousandth on the host's."""

    def __init__(self, torch: Any) -> None:
        self.now = self.busy_until = 0
        torch.cuda.Event = lambda enable_timing: Event(self)
        torch.cuda.is_current_stream_capturing = lambda: False
        self.worker = mock.Mock()
        job: Any = SimpleNamespace(now=lambda: self.now, op=str, planned=mock.Mock())
        stream = SimpleNamespace(device_index=0, cuda_stream=torch._C._cuda_getCurrentRawStream(0))
        self._clock = importlib.import_module("holdup.torch._device").DeviceClock(Timeline(job, self.worker, 0), stream)

    def record(self, step: object, *arguments: object, kernel_ms: int = 0) -> None:
        self._clock.record(step, arguments)
        self.busy_until = max(self.now, self.busy_until) + kernel_ms * MS

    def let_pass(self, ms: int) -> None:
        end = self.now + ms * MS
        while self.now < end:
            self.now = min(end, self.now + self._clock.catch_up())

    def recorded(self) -> list[tuple[str, int]]:
        return [(name, round(keywords["at"] / MS)) for name, _, keywords in self.worker.method_calls]


class Event:
    def __init__(self, device: Device) -> None:
        self._device, self.done_at = device, 0

    def record(self, _: object) -> None:
        self.done_at = max(self._device.now, self._device.busy_until)

    def query(self) -> bool:
        return self.done_at <= self._device.now

    def elapsed_time(self, later: "Event") -> float:
        assert self.query() and later.query()
        return (later.done_at - self.done_at) * 1.001 / MS


@pytest.fixture
def device() -> Iterator[Device]:
    torch = mock.MagicMock()
    with mock.patch.dict(sys.modules, {"torch": torch, "torch.distributed": torch}), mock.patch("ctypes.CDLL"):
        yield Device(torch)


def test_phases_take_the_time_of_their_kernels_and_an_idle_device_follows_the_host(device: Device) -> None:
    device.record(Timeline.begin, "forward", kernel_ms=21)
    device.record(Timeline.begin, "backward", kernel_ms=42)
    device.record(Timeline.begin, "data loader")
    device.let_pass(90)
    device.record(Timeline.begin, "forward")
    device.let_pass(10)
    assert device.recorded() == [("run", 0), ("run", 21), ("run", 63), ("run", 90)]


def test_only_a_wait_in_which_the_device_blocks_is_recorded_and_that_before_it_ends(device: Device) -> None:
    for blocks_ms in (0, 10**6):
        device.record(Timeline.begin, "backward", kernel_ms=30)
        device.record(Timeline.may_wait, ROUND, MS, kernel_ms=blocks_ms)
        device.record(Timeline.resume)
    device.let_pass(70)
    assert device.recorded() == [("run", 0), ("run", 30), ("wait_group", 60)]


@pytest.mark.parametrize("hip", [None, "6.2"])
def test_an_amd_device_is_timed_by_the_host(device: Device, hip: str | None) -> None:
    sys.modules["torch"].version.hip = hip
    rank = SimpleNamespace(clock=(host := mock.Mock()))
    importlib.import_module("holdup.torch._device").follow(rank, mock.Mock(type="cuda"))
    assert (rank.clock is host) == bool(hip)


def test_the_clocks_do_not_drift_apart(device: Device) -> None:
    for _ in range(101):
        device.record(Timeline.begin, "forward", kernel_ms=1001)
    device.let_pass(101_000)
    assert abs(device.recorded()[-1][1] - 100_100) <= 4


def test_events_that_a_stuck_device_has_no_room_for_are_counted(device: Device) -> None:
    for number in range(5000):
        device.record(Timeline.begin, "forward", kernel_ms=10 * (number == 0))
    device.let_pass(20)
    device.record(Timeline.begin, "forward")
    device.let_pass(5)
    assert device.worker.run.call_count + device.worker.lost.call_args.args[0] == 5001
