"""Faults drawn at random, one at a time, while the peers' memory and disk are watched."""

from __future__ import annotations

import errno
import os
import subprocess
import time
from collections.abc import Callable
from dataclasses import replace

from history import Json
from peer_faults import DATA, HOUR_S, LEDGER, damage, tear
from scenario import PROMPT, scenario
from testbed import FOUNDERS, Bed, Setup, repeating

WORKERS, RATE = 16, 20_000
SPARED = 0  # never restarted, so that a leak has time to show


class Samples:
    """The largest peer's memory and disk, with its ledger member's, every second of a `with` block."""

    def __init__(self, bed: Bed) -> None:
        self._bed = bed
        self._bytes: dict[str, list[int]] = {"memory": [], "disk": []}
        self._sampling = repeating(self._sample, 1)

    def __enter__(self) -> Samples:
        self._sampling.__enter__()
        return self

    def __exit__(self, *_: object) -> None:
        self._sampling.__exit__(None, None, None)

    def peaks_mb(self, what: str) -> Json:
        """In each third of the run."""
        values = self._bytes[what]
        third = len(values) // 3
        return {f"{what}_mb": [max(values[index * third :][:third]) // 10**6 for index in range(3)]}

    def is_flat(self, what: str) -> bool:
        """The first third is for buffers and budgets to fill."""
        _, middle, last = self.peaks_mb(what)[f"{what}_mb"]
        return bool(last <= 1.25 * middle)

    def _sample(self) -> None:
        self._bytes["memory"].append(max(map(self._bed.resident_bytes, FOUNDERS)))
        command = ["du", "-sB1", "--exclude=filler", *(str(peer.directory) for peer in self._bed.peers)]
        lines = subprocess.run(command, capture_output=True).stdout.splitlines()
        self._bytes["disk"].append(max((int(line.split()[0]) for line in lines), default=0))


def pause(bed: Bed, number: int, seconds: float) -> None:
    with bed.paused(number, part=bed.random.choice([slice(None), slice(1), slice(1, None)])):
        bed.go_on(seconds)


def slow_down(bed: Bed, number: int, seconds: float) -> None:
    with bed.ten_times_slower(number):
        bed.go_on(seconds)


def slow_disk_or_wrong_clock(bed: Bed, number: int, seconds: float) -> None:
    delay_ms, offset_s = bed.random.choice([(100, 0), (1500, 0), (0, HOUR_S), (0, -HOUR_S)])
    bed.shim(number, sync_delay_ms=delay_ms, clock_offset_s=offset_s)
    bed.go_on(seconds)
    bed.shim(number)


def cut_off(bed: Bed, number: int, seconds: float) -> None:
    bed.network.cut(number, *bed.random.choice([(True, True), (True, False), (False, True)]))
    bed.go_on(seconds)
    bed.network.heal(number)


def lose_packets(bed: Bed, number: int, seconds: float) -> None:
    bed.network.lose(number, bed.random.randint(2, 30))
    bed.go_on(seconds)
    bed.network.heal(number)


def cut_power(bed: Bed, number: int, seconds: float) -> None:
    bed.cut_power(number)
    bed.go_on(seconds)


def fail_sync(bed: Bed, number: int, seconds: float) -> None:
    bed.shim(number, sync_errno=errno.EIO)
    bed.go_on(seconds)
    bed.kill(number)
    bed.shim(number)


def spoil_files(bed: Bed, number: int, _: float) -> None:
    bed.kill(number)
    bed.random.choice([damage, tear])(bed, [bed.random.choice(bed.files(number, *DATA, *LEDGER))])


def go_back(bed: Bed, number: int, seconds: float) -> None:
    bed.back_up(number)
    bed.go_on(seconds)
    bed.restore(number)


Fault = Callable[[Bed, int, float], None]
PASSING: list[Fault] = [pause, slow_down, slow_disk_or_wrong_clock, cut_off, lose_packets]
FATAL: list[Fault] = [cut_power, fail_sync, spoil_files, go_back, lambda bed, number, _: bed.wipe(number)]


def steady_load(bed: Bed) -> None:
    bed.recorder.start_source(WORKERS, range(WORKERS // 2), rate=RATE, paced_from_s=int(time.time()))
    bed.recorder.start_source(WORKERS, range(WORKERS // 2, WORKERS), rate=RATE)
    bed.recorder.replay_meanwhile()


@scenario(
    replace(PROMPT, events_age_out=True, reports_age_out=True),
    Setup(options=["--segment-bytes=100MB", "--report-seconds=180"], hosts=True),
    steady_load,
)
def soak(bed: Bed) -> Json:
    """Lasts $SOAK_MINUTES, or 30. The budgets take about four to fill."""
    deadline = time.monotonic() + 60 * float(os.environ.get("SOAK_MINUTES", 30))
    faults = 0
    with Samples(bed) as samples:
        while time.monotonic() < deadline:
            number = bed.random.choice(FOUNDERS)
            fault = bed.random.choice(PASSING if number == SPARED else PASSING + 2 * FATAL)
            bed.note(f"soak: {fault.__name__}", number)
            fault(bed, number, bed.random.uniform(0, 14))
            if fault in FATAL:
                bed.start(number)
            bed.wait_ready()
            bed.go_on(bed.random.uniform(0, 5))
            faults += 1
    figures = {"faults": faults} | samples.peaks_mb("memory") | samples.peaks_mb("disk")
    assert samples.is_flat("memory") and samples.is_flat("disk"), f"memory or disk keeps growing: {figures}"
    return figures
