"""Reads the stacks of Python's threads, turns them into text, and samples them in the background."""

from __future__ import annotations

import _thread
import functools
import gc
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate, chain, compress, repeat, starmap, takewhile
from types import FrameType
from typing import Any, NamedTuple


class Call(NamedTuple):
    function: str
    path: str
    line: str


Stack = list[Call]  # innermost first

_SLICE_S = 0.1
_NOT_OWN = ("<frozen", os.path.dirname(os.__file__) + os.sep, os.path.dirname(__file__) + os.sep)


def is_own(path: str) -> bool:
    """Whether a file is the job's: not Python's, an installed package's or holdup's."""
    return "-packages/" not in path and not path.startswith(_NOT_OWN)


@functools.lru_cache(maxsize=4096)
def _shown(path: str) -> str:
    """Without the part that differs from one machine to the next."""
    return path.rpartition("-packages/")[2] if "-packages/" in path else os.path.basename(path)


def describe(stack: Stack) -> tuple[list[str], int]:
    """The frames, innermost first, and the place of the innermost that is the job's own."""
    frames = [f"{function} ({_shown(path)}:{line})" for function, path, line in stack]
    return frames, next((i for i, call in enumerate(stack) if is_own(call.path)), 0)


def has_interpreter_lock() -> bool:
    return bool(getattr(sys, "_is_gil_enabled", lambda: True)())


def _walk(innermost: Callable[[], FrameType | None]) -> Iterator[str]:
    """The `repr` of each frame, from the one that is returned. It is lazy, and runs no bytecode of its own.

    Every other way to a frame's code runs the job's audit hooks.
    """
    steps: Iterator[Any] = chain(starmap(innermost, [()]), repeat("f_back"))
    return map(repr, takewhile(bool, accumulate(steps, getattr)))


def _call_in(text: str) -> Call:
    """From one such as <frame at 0x7f00, file 'train.py', line 7, code step>."""
    place, _, function = text[:-1].rpartition(", code ")
    path, _, line = place.partition(", file ")[2].rpartition(", line ")
    return Call(function, path[1:-1], line)


def stack_from(innermost: FrameType) -> Stack:
    return list(map(_call_in, _walk(lambda: innermost)))


def stacks_of(threads: Iterable[threading.Thread]) -> list[Stack]:
    """Empty for a thread that runs no Python, and for all if there is no interpreter lock to make reading them safe.

    Nothing else may run while this holds frames. A function that returned meanwhile would leave its locals alive, such
    as a file that is yet to be flushed. And Python 3.11 may collect garbage inside `sys._current_frames`, under a lock
    that freeing the garbage needs.

    Python changes threads only between bytecodes. So every step here is a lazy iterator of built-in functions, and one
    call of `list` runs them all. The job cannot see that the collector is off in between.
    """
    if not has_interpreter_lock():
        return [[] for _ in threads]
    frames: dict[Any, FrameType] = {}
    walks: list[Any] = [_walk(functools.partial(frames.get, thread.ident)) for thread in threads]
    stacks: list[Any] = []
    was_collecting: list[bool] = []
    once = [()]
    reading = chain(
        map(was_collecting.append, starmap(gc.isenabled, once)),
        starmap(gc.disable, once),
        map(frames.update, starmap(sys._current_frames, once)),
        map(stacks.append, map(list, walks)),
    )
    restoring = chain(starmap(frames.clear, once), starmap(gc.enable, compress(once, was_collecting)))
    try:
        list(chain(reading, restoring))
    finally:
        list(restoring)
    return [list(map(_call_in, texts)) for texts in stacks]


def start_unlisted(function: Callable[[], object]) -> None:
    """On a daemon thread that `threading` does not list, since a job may join all that it does.

    The thread starts with all signals blocked, or it would take those that the job has blocked.
    """
    blocked = signal.pthread_sigmask(signal.SIG_BLOCK, ())
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        _thread.start_new_thread(function, ())
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, blocked)


class Sampler:
    """Calls `tell` for each watched thread about once a slice, at random instants, for as long as `is_open`."""

    def __init__(self, tell: Callable[[int, Stack, int | None], None], is_open: Callable[[], bool]) -> None:
        self.watched: dict[int, threading.Thread] = {}
        self._tell, self._is_open = tell, is_open
        start_unlisted(self._run)

    def _run(self) -> None:
        pauses = random.Random()  # the job may have seeded the module's own
        while self._is_open():
            self._sample()
            time.sleep(pauses.uniform(0.5, 1.5) * _SLICE_S)

    def _sample(self) -> None:
        watched = self.watched.copy()
        for (number, thread), stack in zip(watched.items(), stacks_of(watched.values())):
            if stack and thread.is_alive():
                self._tell(number, stack, thread.native_id)
