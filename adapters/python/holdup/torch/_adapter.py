"""Turns the adapter on once the script has imported a PyTorch that it knows."""

from __future__ import annotations

import os
from typing import Any

from holdup._guard import Guard
from holdup.torch._imports import after_import

OLDEST, NEWEST = (2, 4), (2, 14)


def install(script_name: str, script_path: str) -> None:
    if os.environ.get("HOLDUP_DISABLE", "") not in ("", "0"):
        return
    guard = _HostGuard("PyTorch")

    @guard.hook
    def attach(torch: Any) -> None:
        if not guard.knows(str(torch.__version__), OLDEST, NEWEST):
            return
        from holdup.torch import _ddp, _device, _functional, _lifecycle, _phases
        from holdup.torch._communication import Communication
        from holdup.torch._rank import Rank

        rank = Rank(guard)
        communication = Communication(rank)
        _phases.Phases(rank)
        _ddp.Reducers(rank, communication)
        _functional.FunctionalCollectives(rank, communication)
        _device.watch_streams(rank)
        given = os.environ.get("HOLDUP_JOB")
        _lifecycle.Lifecycle(rank, given or script_name, None if given else script_path)

    after_import("torch", attach)


class _HostGuard(Guard):
    """Until they record, the ranks of a host would all say the same, so only the first does."""

    def say(self, text: str) -> None:
        if self._jobs or os.environ.get("LOCAL_RANK", "0") == "0":
            super().say(text)
