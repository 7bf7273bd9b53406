"""Finds libholdup, and declares its calls to ctypes."""

from __future__ import annotations

import ctypes
import functools
import os
import shutil
import sys
from collections.abc import Callable, Iterator
from ctypes import c_char_p, c_int, c_int32, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path

_SONAME = "libholdup.so.0"


class Options(ctypes.Structure):
    _fields_ = [
        ("size", c_size_t),
        ("job", c_char_p),
        ("workers", c_uint32),
        ("run", c_char_p),
        ("cluster", c_char_p),
        ("credentials", c_char_p),
        ("buffer_bytes", c_size_t),
        ("ring_events", c_uint32),
        ("paced_from_ns", c_int64),
        ("on_acknowledged", c_void_p),  # never set: the library's thread must not wait for the interpreter's lock
        ("context", c_void_p),
        ("quiet", c_int),
        ("program", c_char_p),
        ("objectives", c_char_p),
        ("labels", c_char_p),
    ]


_Types = list[type]
# The calls that have an _at form: the arguments that come before its time, and those after.
_TIMED: dict[str, tuple[_Types, _Types]] = {
    "run": ([c_void_p], [c_uint32, c_uint64]),
    "add_records": ([c_void_p], [c_uint64]),
    "task": ([c_void_p], [c_int64, c_int64]),
    "wait": ([c_void_p], [c_uint32]),
    "wait_for": ([c_void_p], [c_uint32, c_uint32]),
    "wait_on": ([c_void_p], [c_uint32, c_uint32]),
    "wait_group": ([c_void_p], [c_uint32, c_uint32, c_uint64]),
    "awaits": ([c_void_p], [c_uint32, c_uint32, c_uint64]),
    "send": ([c_void_p], [c_uint32, c_uint32, c_uint64]),
    "recv": ([c_void_p], [c_uint32, c_uint32, c_uint64]),
    "take": ([c_void_p], [c_uint32, c_int64]),
    "output_records": ([c_void_p], [c_uint64, c_int64]),
    "backlog": ([c_void_p], [c_uint64]),
    "lost": ([c_void_p], [c_uint64]),
    "end": ([c_void_p], []),
    "vital": ([c_void_p, c_uint32], [c_uint32, c_uint64]),
    "frame": ([c_void_p, c_uint32], [c_char_p]),
    "planned": ([c_void_p, c_uint32], [c_char_p, c_uint64]),
    "stack": ([c_void_p, c_uint32], [c_void_p, c_uint32, c_uint32, c_char_p]),
    "relay_send": ([c_void_p], [c_uint32, c_uint32, c_uint32, c_uint64]),
}
_SIGNATURES: dict[str, tuple[type | None, _Types]] = {
    "error": (c_char_p, []),
    "read_counters": (None, [c_void_p, c_void_p]),
    "problem": (c_size_t, [c_void_p, c_char_p, c_size_t]),
    "now": (c_int64, [c_void_p]),
    "operator": (c_uint32, [c_void_p, c_char_p]),
    "worker_open": (c_void_p, [c_void_p, c_uint32, c_char_p, c_char_p, c_char_p]),
    "abandon": (None, [c_void_p]),
    "terminate": (None, [c_void_p]),
    "end_in_doubt": (None, [c_void_p, c_void_p]),
    "should_run": (None, [c_void_p]),
    "withdraw_ends": (c_int, [c_void_p]),
    "withdraw_closed_ends": (None, [c_uint32]),
    "set_thread": (None, [c_void_p, c_int32]),
    "key": (None, [c_void_p, c_uint32, c_char_p, c_size_t, c_uint64]),
    "remote_address": (c_size_t, [c_int32, c_char_p, c_size_t]),
    "vouch": (c_int, [c_void_p, c_uint32, c_uint32]),
    "adopt": (c_int, [c_void_p, c_uint32, c_uint32]),
    "dismiss": (c_int, [c_void_p, c_uint32, c_int]),
    "coordinate": (c_int, [c_void_p]),
    "runtime_paused": (None, [c_void_p, c_int]),
    "relay_open": (c_void_p, [c_void_p]),
    "relay_close": (None, [c_void_p]),
    "advance": (None, [c_void_p, c_int64]),
    "set_clock": (None, [c_void_p, c_int64, c_int64, c_int64]),
    "room": (c_uint32, [c_void_p]),
    **{name: (None, [*before, *after]) for name, (before, after) in _TIMED.items()},
    **{f"{name}_at": (None, [*before, c_int64, *after]) for name, (before, after) in _TIMED.items()},
}


class TurnedOff:
    """Stands for the library, which then need not be installed."""

    def __getattr__(self, name: str) -> Callable[..., int]:
        return lambda *_: 0


def _library_paths() -> Iterator[str]:
    if given := os.environ.get("HOLDUP_LIBRARY"):
        yield given
        return
    yield _SONAME
    prefixes = [each.parent for each in Path(__file__).resolve().parents if each.name in ("lib", "lib64")][:1]
    prefixes.append(Path(sys.prefix))
    if command := shutil.which("holdup"):
        prefixes.append(Path(command).resolve().parent.parent)
    for prefix in prefixes:
        for directory in ("lib", "lib64", "lib/*-linux-*"):
            yield from map(str, prefix.glob(f"{directory}/{_SONAME}"))


@functools.cache
def load() -> ctypes.PyDLL:
    """Its calls keep the interpreter's lock: giving it up would let other threads delay the caller."""
    failures = []
    for path in _library_paths():
        try:
            library = ctypes.PyDLL(path)
            for name, signature in _SIGNATURES.items():
                function = getattr(library, f"holdup_{name}")
                function.restype, function.argtypes = signature
            return library
        except (OSError, AttributeError) as error:  # the latter if it is older than this file
            failures.append(str(error))
    raise OSError(f"{'; '.join(failures)}. Install libholdup, name it in HOLDUP_LIBRARY, or set HOLDUP_DISABLE=1")
