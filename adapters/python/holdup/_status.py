"""What an engine's manager says of a job, with no job open."""

from __future__ import annotations

import ctypes
import enum
import os

from holdup._binding import _text
from holdup._library import Options, load


class Status(enum.IntEnum):
    RUNNING = 0
    DOWN = 1
    STOPPED = 2


def tell_status(
    job: str, status: Status, reason: str = "", *, submitted_ms: int = 0, patience_s: float = 2, **given: str
) -> str:
    """Returns why the cluster could not be told, or "". `given` are `Job`'s options that are text, such as `run`."""
    if os.environ.get("HOLDUP_DISABLE", "") not in ("", "0"):
        return ""
    options = Options(ctypes.sizeof(Options), _text(job), **{name: _text(text) for name, text in given.items()})
    call = ctypes.CDLL(load()._name).holdup_tell_status  # which lets other threads run
    is_told = call(ctypes.byref(options), status, _text(reason), ctypes.c_int64(submitted_ms), round(patience_s * 1000))
    return "" if is_told else os.fsdecode(load().holdup_error())
