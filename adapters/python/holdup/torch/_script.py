"""Runs a script as the interpreter would have: with its own `__main__`, arguments, search path and traceback."""

from __future__ import annotations

import builtins
import importlib.machinery
import os
import pkgutil
import runpy
import sys
from types import ModuleType, TracebackType
from typing import NamedTuple


class Script(NamedTuple):
    target: str
    is_module: bool
    arguments: list[str]

    @property
    def path(self) -> str:
        return os.path.abspath(self.target)

    @property
    def name(self) -> str:
        return self.target if self.is_module else os.path.splitext(os.path.basename(self.path))[0]

    def run(self) -> None:
        main = sys.modules["__main__"] = ModuleType("__main__")
        vars(main)["__builtins__"] = builtins
        sys.argv[:] = [self.target, *self.arguments]
        path = os.path.join(os.getcwd(), self.target)
        run_as_main = vars(runpy)["_run_module_as_main"]  # what the interpreter calls; the public ones undo `__main__`
        try:
            if self.is_module:
                run_as_main(self.target)
            elif pkgutil.get_importer(path):  # a directory or a zip file
                _search_first(path, even_if_unsafe=True)
                run_as_main("__main__", False)
            else:
                _search_first(os.path.dirname(os.path.realpath(path)), even_if_unsafe=False)
                loader = importlib.machinery.SourceFileLoader("__main__", path)
                vars(main).update(__file__=path, __cached__=None, __loader__=loader)
                exec(compile(_read(path), path, "exec", dont_inherit=True), vars(main))
        except BaseException:
            _hide_launcher()
            raise


def parse(arguments: list[str]) -> Script | None:
    is_module = arguments[:1] == ["-m"]
    words = arguments[is_module:]
    return Script(words[0], is_module, words[1:]) if words and not words[0].startswith("-") else None


def _search_first(directory: str, even_if_unsafe: bool) -> None:
    """In place of the working directory, which `-m` put there."""
    if not getattr(sys.flags, "safe_path", sys.flags.isolated):
        sys.path[0] = directory
    elif even_if_unsafe:
        sys.path.insert(0, directory)


def _read(path: str) -> bytes:
    try:
        with open(path, "rb") as file:
            return file.read()
    except OSError as error:
        print(f"{sys.executable}: can't open file {path!r}: [Errno {error.errno}] {error.strerror}", file=sys.stderr)
        sys.exit(2)


def _hide_launcher() -> None:
    """Leaves the frames above the script's out of the traceback that is about to be shown."""
    show = sys.excepthook

    def show_own_frames(kind: type[BaseException], error: BaseException, traceback: TracebackType | None) -> None:
        each = traceback
        while each:
            if each.tb_frame.f_code is Script.run.__code__:
                traceback = each.tb_next
            each = each.tb_next
        show(kind, error.with_traceback(traceback), traceback)

    sys.excepthook = show_own_frames
