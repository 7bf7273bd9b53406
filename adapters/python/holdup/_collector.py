"""Records the pauses of Python's garbage collector."""

from __future__ import annotations

import functools
import gc
from collections.abc import Callable
from ctypes import c_void_p
from types import SimpleNamespace

from holdup._binding import Job


def watch_collections(job: Job) -> Callable[[], None]:
    """Returns a function that stops it.

    The collector calls the library directly. In a callback that is written in Python, the handler of any signal that
    came during the collection would run, and the collector would swallow its KeyboardInterrupt or SystemExit.
    """
    call = job._c["holdup_runtime_paused"]
    phase = SimpleNamespace(from_param={"start": 1, "stop": 0}.get)
    call.restype, call.argtypes = None, [c_void_p, phase, SimpleNamespace(from_param=bool)]  # C ignores the last
    callback: Callable[..., object] = functools.partial(call, job._handle)
    job.runtime_paused(False)
    gc.callbacks.append(callback)
    return lambda: gc.callbacks.remove(callback) if callback in gc.callbacks else None
