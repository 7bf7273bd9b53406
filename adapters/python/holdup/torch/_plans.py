"""Marks a rank's planned work: what the script says is such, its checkpoints and its evaluations."""

from __future__ import annotations

import time

from holdup.torch import _planned
from holdup.torch._rank import Rank
from holdup.torch._timeline import Timeline

# Passes without gradients that are over sooner are a part of a step, as when a policy acts or a target is computed.
_SHORTEST_EVALUATION_S = 0.25
# They stay a part of it however slow they become, unless they get this many times the records.
_MOST_GROWTH = 2


class Plans:
    """Blocks may nest, and the outermost is the mark. An evaluation lasts until training goes on or a block begins."""

    def __init__(self, rank: Rank) -> None:
        self._rank = rank
        self._depth = 0  # of blocks
        self._evaluating_since: float | None = None
        self._is_in_evaluation = False
        self._records = 0  # of the passes since then
        self._records_in_a_step = 0  # the most of any such passes that were over soon
        self._is_short = True
        _planned.markers.append(rank.callback(self.mark))

    def mark(self, name: str | None, limit_s: float = 0) -> None:
        """A name begins a block, and None ends the last."""
        depth, self._depth = self._depth, max(0, self._depth + (-1 if name is None else 1))
        if min(depth, self._depth) == 0:
            self._evaluating_since, self._is_in_evaluation = None, False
            self._rank.record(Timeline.plan, name, limit_s)

    def note_evaluation(self, name: str, records: int) -> None:
        """The model that the rank trains begins a pass without gradients."""
        if self._depth or self._is_in_evaluation:
            return
        if self._evaluating_since is None:
            self._evaluating_since, self._records = time.monotonic(), 0
        self._records += max(records, 1)
        self._is_short = time.monotonic() - self._evaluating_since < _SHORTEST_EVALUATION_S
        if not self._is_short and self._records > _MOST_GROWTH * self._records_in_a_step:
            self._is_in_evaluation = True
            self._rank.record(Timeline.plan, name, 0)

    def note_training(self) -> None:
        if self._is_in_evaluation:
            self._rank.record(Timeline.plan, None, 0)
        elif self._is_short:
            self._records_in_a_step = max(self._records_in_a_step, self._records)
        self._evaluating_since, self._is_in_evaluation = None, False
