"""Keeps an adapter from breaking the job that it watches.

An adapter is either in or out. It goes out on an engine that it does not know, without the library, or at the first
exception in one of its hooks. It then says why, once, and never comes back in.
"""

from __future__ import annotations

import contextlib
import functools
import re
import sys
from collections.abc import Callable
from typing import Any, TypeVar, cast

from holdup._binding import Job

_Hook = TypeVar("_Hook", bound=Callable[..., Any])


class Guard:
    """One adapter's, in one process."""

    def __init__(self, engine: str) -> None:
        self.is_out = False
        self.after_going_out: list[Callable[[], None]] = []
        self._engine = engine
        self._jobs: list[Job] = []
        self._said: set[str] = set()

    def knows(self, version: str, oldest: tuple[int, int], newest: tuple[int, int]) -> bool:
        """Whether the version's first two numbers are in the range. If not, the adapter stays out."""
        if oldest <= tuple(map(int, re.findall(r"\d+", version)[:2])) <= newest:
            return True
        known = " to ".join(f"{major}.{minor}" for major, minor in (oldest, newest))
        self.stay_out(f"this is {self._engine} {version}, and the adapter knows {known}")
        return False

    def open(self, name: str, workers: int, **options: Any) -> Job | None:
        """As `Job`, but it raises nothing. There is no job if the library is turned off."""
        try:
            job = Job(name, workers, **options)
        except (OSError, ValueError) as error:
            self.stay_out(str(error))
            return None
        if not job.now():  # the library has given any reason itself
            self.is_out = True
            return None
        self._jobs = [*(earlier for earlier in self._jobs if earlier.now()), job]
        return job

    def say(self, text: str) -> None:
        """On standard error, unless it has been said."""
        if text not in self._said and sys.stderr:
            self._said.add(text)
            with contextlib.suppress(OSError, ValueError):
                print(f"holdup: {text}", file=sys.stderr, flush=True)

    def stay_out(self, reason: str) -> None:
        """The open workers go missing, as they would otherwise seem to do for ever what they last recorded."""
        if self.is_out:
            return
        self.is_out = True
        self.say(f"not recording {self._engine}: {reason}")
        for job in self._jobs:
            for worker in list(job._workers):
                worker.abandon()
        for tell in list(self.after_going_out):
            with contextlib.suppress(Exception):
                tell()

    def hook(self, function: _Hook) -> _Hook:
        """Decorates a function that the engine calls. Once the adapter is out, it does nothing and returns None."""

        @functools.wraps(function)
        def guarded(*arguments: Any, **keywords: Any) -> Any:
            if self.is_out:
                return None
            try:
                return function(*arguments, **keywords)
            except Exception as error:
                self.stay_out(f"{function.__qualname__} failed with {error!r}")
                return None

        return cast(_Hook, guarded)
