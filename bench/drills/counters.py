"""A job's own counters, which alone decide whether it was harmed. holdup's reports have no say."""

from __future__ import annotations

import bisect
import re
import statistics
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

COUNT = re.compile(r"drill (done|read|offered) (\d{19}) (\d+)$")
LEAST_STEP_S = 0.25  # counts that come more often are a stream's, and not a step's


@dataclass
class Series:
    """A running total. What each count adds was done evenly since the count before it."""

    times: list[float] = field(default_factory=list)
    totals: list[int] = field(default_factory=list)

    def add(self, at: float, amount: int) -> None:
        self.totals.append(amount + (self.totals[-1] if self.totals else 0))
        self.times.append(at)

    def total(self, at: float) -> float:
        after = bisect.bisect_right(self.times, at)
        if after in (0, len(self.times)):
            return self.totals[-1] if after else 0
        part = (at - self.times[after - 1]) / (self.times[after] - self.times[after - 1])
        return self.totals[after - 1] + part * (self.totals[after] - self.totals[after - 1])


class Counters:
    """The lines "drill NAME TIME_NS AMOUNT" of a directory's logs. A line that fits `step_pattern` is one step done.

    Times are in Unix seconds. Where nothing is counted as done, what was read counts as such.
    """

    def __init__(self, directory: Path, step_pattern: str = "") -> None:
        self._directory, self._step_pattern = directory, step_pattern
        self._offsets: dict[Path, int] = defaultdict(int)
        self._series: dict[str, dict[Path, Series]] = defaultdict(lambda: defaultdict(Series))

    def refresh(self) -> None:
        for path in self._directory.glob("*.log"):
            with path.open("rb") as log:
                log.seek(self._offsets[path])
                text, newline, _ = log.read().rpartition(b"\n")
            self._offsets[path] += len(text + newline)
            for line in text.decode(errors="replace").splitlines():
                if count := COUNT.search(line):
                    self._series[count[1]][path].add(int(count[2]) / 1e9, int(count[3]))
                elif self._step_pattern and re.search(self._step_pattern, line):
                    self._series["done"][path].add(time.time(), 1)

    @property
    def _done(self) -> list[Series]:
        return list((self._series["done"] or self._series["read"]).values())

    @property
    def is_paced(self) -> bool:
        return bool(self._series["offered"])

    def counted_until(self) -> float:
        return min((series.times[-1] for series in self._done), default=0)

    def throughput(self, start: float, end: float) -> float:
        return sum(series.total(end) - series.total(start) for series in self._done) / (end - start)

    def demand(self, start: float, end: float) -> float:
        return sum(series.total(end) - series.total(start) for series in self._series["offered"].values()) / (
            end - start
        )

    def backlog(self, at: float) -> float:
        offered = sum(series.total(at) for series in self._series["offered"].values())
        return offered - sum(series.total(at) for series in self._done)

    def step_s(self, start: float, end: float) -> float:
        """The median time between counts, or 0 for a stream."""
        gaps = [b - a for series in self._done for a, b in zip(series.times, series.times[1:]) if start < b and a < end]
        step = statistics.median(gaps) if gaps else 0
        return step if step >= LEAST_STEP_S else 0
