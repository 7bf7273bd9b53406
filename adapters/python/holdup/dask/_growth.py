"""Finds a shard that has grown beside something larger, such as a shared input or a result of constant size.

A task's size is the larger of its input and its result, which such a shard hardly moves. But a smaller part may as well
vary with no effect on the work. So it counts only if it had been steady, and only as far as its task took longer.
"""

from __future__ import annotations

from dataclasses import dataclass

_STEADY_AFTER, _STEADY_WITHIN = 4, 1.25
_LEAST_BYTES = 1024
_LEAST_DATA_BYTES = 32 * 1024  # a smaller result is no shard, and may grow by a slow worker's log
_MOST_OPERATORS = 4096


def _are_alike(parts: tuple[int, ...], others: tuple[int, ...]) -> bool:
    return all(max(pair) <= _STEADY_WITHIN * min(pair) for pair in zip(parts, others))


@dataclass
class _Usual:
    parts: tuple[int, ...]
    size: int
    seconds: float
    tasks: int = 1
    grown: tuple[tuple[int, ...], float] | None = None  # larger parts, and their shortest time

    def factor_of(self, parts: tuple[int, ...], seconds: float) -> float | None:
        """By how much the usual size is to be multiplied, or 0. None if its parts are to be the usual ones instead."""
        if _are_alike(parts, self.parts):
            self.tasks += 1
            self.seconds = (self.seconds + seconds) / 2
            return 0
        factors = [part / before for part, before in zip(parts, self.parts)]
        if self.parts[-1] < _LEAST_DATA_BYTES:
            factors.pop()
        if self.tasks < _STEADY_AFTER or min(factors) < 1 / _STEADY_WITHIN or seconds <= _STEADY_WITHIN * self.seconds:
            return None
        if self.grown and _are_alike(parts, self.grown[0]):  # a worker that slows down later has no more work
            seconds = min(seconds, self.grown[1])
        self.grown = parts, seconds
        return min(max(factors), seconds / self.seconds) if self.seconds else None


class Growth:
    """One Dask worker's."""

    def __init__(self) -> None:
        self._usuals: dict[int, _Usual] = {}

    def size_of(self, op: int, inputs: list[int], result: int, seconds: float) -> int:
        size, largest = max(sum(inputs), result), max(inputs, default=0)
        parts = tuple(max(part, _LEAST_BYTES) for part in (largest, sum(inputs) - largest, result))
        if (usual := self._usuals.get(op)) and (factor := usual.factor_of(parts, seconds)) is not None:
            return max(size, int(usual.size * factor))
        if len(self._usuals) >= _MOST_OPERATORS:
            self._usuals = {}
        self._usuals[op] = _Usual(parts, size, seconds)
        return size
