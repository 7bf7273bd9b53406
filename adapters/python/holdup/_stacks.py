"""Turns Python's frames into a stack's text, and samples threads in the background."""

from __future__ import annotations

import functools
import os
import random
import sys
import threading
import time
import traceback
from collections.abc import Callable
from types import FrameType

_SLICE_S = 0.1
_NOT_OWN = ("<frozen", os.path.dirname(os.__file__) + os.sep, os.path.dirname(__file__) + os.sep)


def is_own(path: str) -> bool:
    """Whether a file is the job's: not Python's, an installed package's or holdup's."""
    return "-packages/" not in path and not path.startswith(_NOT_OWN)


@functools.lru_cache(maxsize=4096)
def _shown(path: str) -> str:
    """Without the part that differs from one machine to the next."""
    return path.rpartition("-packages/")[2] if "-packages/" in path else os.path.basename(path)


def describe(innermost: FrameType) -> tuple[list[str], int]:
    """The frames, innermost first, and the place of the innermost that is the job's own."""
    places = [(frame.f_code, line) for frame, line in traceback.walk_stack(innermost)]
    frames = [f"{code.co_name} ({_shown(code.co_filename)}:{line or code.co_firstlineno})" for code, line in places]
    return frames, next((i for i, (code, _) in enumerate(places) if is_own(code.co_filename)), 0)


class Sampler:
    """Calls `tell` for each watched thread about once a slice, at random instants, for as long as `is_open`."""

    def __init__(self, tell: Callable[[int, FrameType, int | None], None], is_open: Callable[[], bool]) -> None:
        self.watched: dict[int, threading.Thread] = {}
        self._tell, self._is_open = tell, is_open
        threading.Thread(target=self._run, name="holdup-stacks", daemon=True).start()

    def _run(self) -> None:
        pauses = random.Random()  # the job may have seeded the module's own
        while self._is_open():
            self._sample()
            time.sleep(pauses.uniform(0.5, 1.5) * _SLICE_S)

    def _sample(self) -> None:
        frames = other_threads_frames()
        for number, thread in list(self.watched.items()):
            if thread.is_alive() and (frame := frames.get(thread.ident or 0)):
                self._tell(number, frame, thread.native_id)


def other_threads_frames() -> dict[int, FrameType]:
    frames = sys._current_frames()
    del frames[threading.get_ident()]  # it refers to `frames`, and that cycle would keep the threads' data alive
    return frames
