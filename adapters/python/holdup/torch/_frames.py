"""Tells the script's own code from that of Python, its installed packages and the adapter."""

from __future__ import annotations

import os
import traceback

from holdup._stacks import Stack

_NOT_THE_SCRIPT = ("<", os.path.dirname(os.__file__) + os.sep, os.path.dirname(os.path.dirname(__file__)) + os.sep)


def place(stack: Stack) -> str:
    """The innermost of the script's own lines in a stack, or else the innermost outside PyTorch."""
    fallback = ""
    for function, path, line in stack:
        if _is_foreign(path):
            text = f"{function} ({os.path.basename(path)}:{line})"
            if "-packages/" not in path:
                return text
            fallback = fallback or text
    return fallback


def is_from_script(error: BaseException) -> bool:
    """A signal's handler may raise while the adapter happens to be running."""
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    others = (frame for frame in frames if str(frame.f_globals.get("__name__")).partition(".")[0] != "torch")
    return any(_is_foreign(frame.f_code.co_filename) for frame in others)


def _is_foreign(path: str) -> bool:
    if "-packages/" in path:
        return "-packages/torch/" not in path and "-packages/holdup/" not in path
    return not path.startswith(_NOT_THE_SCRIPT)
