"""Planned work that a script marks itself. Importing this imports no PyTorch."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator

# The adapter's own marker, once it is attached.
markers: list[Callable[[str | None, float], object]] = []


@contextlib.contextmanager
def planned(name: str, limit_s: float = 0) -> Iterator[None]:
    """Marks a block of the main thread as planned work. It does nothing in a script that runs without the adapter."""
    for mark in markers:
        mark(name, limit_s)
    try:
        yield
    finally:
        for mark in markers:
            mark(None, 0)
