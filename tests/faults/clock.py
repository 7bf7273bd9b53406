"""How far a recorder's machine was from cluster time, as the recorder measured it."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

PERIOD_S = 10
RESOLUTION_S = 0.001


class Clock:
    """Keeps the quickest `clock` record of each period. With none, the machine is the cluster's own."""

    def __init__(self, samples: Iterable[dict[str, Any]] = ()) -> None:
        self.offsets_s: dict[int, tuple[float, float]] = {}  # by period: the least and most that the cluster is ahead
        for sample in sorted(samples, key=lambda sample: float(sample["answered"] - sample["asked"])):
            bounds = sample["time"] - sample["answered"], sample["time"] + RESOLUTION_S - sample["asked"]
            self.offsets_s.setdefault(int(sample["asked"] // PERIOD_S), bounds)

    @property
    def apart(self) -> bool:
        return bool(self.offsets_s)

    def latest(self, at: float) -> float:
        """The latest that cluster time can have been when this machine's was `at`."""
        return at + self._nearest(at)[1]

    def error_s(self, at: float) -> float:
        """The most that the two differed around then."""
        return max(abs(bound) for step in (-PERIOD_S, 0, PERIOD_S) for bound in self._nearest(at + step))

    def _nearest(self, at: float) -> tuple[float, float]:
        period = int(at // PERIOD_S)
        if period not in self.offsets_s:
            period = min(self.offsets_s, key=lambda measured: abs(measured - period), default=period)
        return self.offsets_s.get(period, (0, 0))
