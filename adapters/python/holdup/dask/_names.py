"""Names a task's operator, with none of the job's data.

Dask makes a task's key from its function's name. For a callable object it uses `str`, which may show a password, and
every task that wraps or fuses that one inherits the text. So a key's prefix is used only if it is a plain word, and no
callable in the task could have written it. Otherwise the name is that of a class or a function.

A program may also put a round, a date or a tenant into its keys. No such stage would recur, and so none would have a
usual pace.
"""

from __future__ import annotations

import collections
import functools
import gc
import inspect
import itertools
import re
import threading
import zlib
from collections.abc import Iterable, Iterator
from types import BuiltinFunctionType, FunctionType, GetSetDescriptorType, MethodType
from typing import Any

_PLAIN = re.compile(r"[^\W\d][\w-]*")
_NUMBER = re.compile(r"(?<![^\W_])(?=[a-f]*\d)[\da-f]+(?![^\W_])|\d+")  # a whole word may be hexadecimal
_LIBRARIES = frozenset({"dask", "distributed", "toolz", "cytoolz", "numpy", "pandas"})
_MOST_PARTS, _WIDEST = 2000, 200
_MOST_PREFIXES, _MOST_IN_FAMILY = 4096, 8


class _Words:
    """The prefixes that the same code has run under. A stage's comes back after the others, and a tenant's does not."""

    def __init__(self, code: str) -> None:
        self._shared = f"* ({code})"
        self._names: dict[str, str] = {}
        self._latest: collections.deque[str] = collections.deque(maxlen=_MOST_IN_FAMILY)
        self._lock = threading.Lock()

    def name(self, prefix: str) -> str:
        with self._lock:
            if prefix in self._latest:
                self._latest.remove(prefix)
            else:
                is_a_stage = prefix in self._names or len(self._names) < _MOST_IN_FAMILY
                self._names[prefix] = prefix if is_a_stage else self._shared
                if len(self._names) > _MOST_PREFIXES:
                    del self._names[next(each for each in self._names if each not in self._latest)]
            self._latest.append(prefix)
            return self._names[prefix]


class Names:
    """Prefixes that differ only in numbers and run the same code are a family. A large family is one operator."""

    def __init__(self) -> None:
        self._names: dict[tuple[str, type], str | _Words] = {}
        self._families: dict[tuple[str, ...], set[str]] = {}
        self._words: dict[tuple[str, ...], _Words] = {}

    def of(self, prefix: str, run_spec: object) -> str:
        kind = prefix, type(run_spec)  # an alias or a constant may have a stage's prefix
        if (name := self._names.get(kind)) is None:
            if len(self._names) >= _MOST_PREFIXES:
                self._names = {}
            if len(self._families) >= _MOST_PREFIXES:
                self._families = {}
            if len(self._words) >= _MOST_PREFIXES:
                self._words = {}
            name = self._names[kind] = self._make(prefix, run_spec)
        return name.name(prefix) if isinstance(name, _Words) else name

    def _make(self, prefix: str, run_spec: object) -> str | _Words:
        if (kind := type(run_spec).__name__) in ("Alias", "DataNode"):  # it has the key of a task that was replaced
            return kind.lower()
        callables = [part for part in _parts_of(run_spec) if callable(part) and not _is_wrapper(part)]
        names = [name for each in callables if (name := _own_name(each))]
        nameless = [type(each) for each in callables if not _own_name(each)]
        if prefix in names:
            return prefix
        is_the_jobs = _is_the_jobs_function(getattr(run_spec, "func", None))
        authors = [] if is_the_jobs else list(filter(_writes_its_own_text, nameless))
        code = [*(each.__name__ for each in authors + nameless), *names, "task"]
        if not authors and _PLAIN.fullmatch(prefix):
            shape = _NUMBER.sub("*", prefix)
            if self._is_large((shape, *sorted(set(code))), prefix):
                return f"{shape} ({code[0]})"
            # A library's function, such as the one that runs a fused task, may do any work.
            function = _unwrapped(getattr(run_spec, "func", None))
            if not _is_the_jobs_function(function) and type(function) is not BuiltinFunctionType:
                return prefix
            return self._words.setdefault(tuple(sorted(set(code))), _Words(code[0]))
        if self._is_large(("", *sorted(set(code))), prefix):
            return f"{code[0]} #*"
        # Stages that Dask tells apart must not be compared. One byte does that, and cannot give the text away.
        return f"{code[0]} #{zlib.crc32(prefix.encode(errors='replace')) % 256}"

    def _is_large(self, family: tuple[str, ...], prefix: str) -> bool:
        members = self._families.setdefault(family, set())
        if len(members) <= _MOST_IN_FAMILY:
            members.add(prefix)
            if len(members) > _MOST_IN_FAMILY:  # its first members are renamed too, as other workers saw others first
                self._names = {}
        return len(members) > _MOST_IN_FAMILY


def _is_the_jobs_function(function: object) -> bool:
    """Its arguments then have no part in the key."""
    return type(function) is FunctionType and str(function.__module__).partition(".")[0] not in _LIBRARIES


def _unwrapped(function: Any) -> object:
    while type(function) in (functools.partial, MethodType):
        function = function.func if type(function) is functools.partial else function.__func__
    return function


def _parts_of(run_spec: object) -> Iterator[object]:
    """Outermost first."""
    queue = collections.deque([run_spec])
    for _ in range(_MOST_PARTS):
        if not queue:
            return
        yield (part := queue.popleft())
        queue.extend(itertools.islice(_inside(part), _WIDEST))


def _inside(part: Any) -> Iterable[object]:
    kind = type(part)
    if kind is tuple or kind is list:
        return list(part[:_WIDEST])
    if kind is dict:
        return list(itertools.islice(part.values(), _WIDEST))
    if kind is MethodType:
        return [part.__func__]
    if kind is functools.partial:
        return part.func, part.args, part.keywords
    if kind.__module__ == "dask._task_spec":
        return [getattr(part, name, None) for name in ("func", "args", "kwargs", "value")]
    if _is_wrapper(part):
        return gc.get_referents(part)
    return ()


def _is_wrapper(part: object) -> bool:
    kind = type(part)
    is_of_a_library = callable(part) and str(kind.__module__).partition(".")[0] in _LIBRARIES
    return is_of_a_library or kind is MethodType or kind is functools.partial


def _own_name(function: Any) -> str:
    """Unlike `getattr`, this runs none of the job's code."""
    name = inspect.getattr_static(function, "__name__", None)
    if type(name) is GetSetDescriptorType:
        name = function.__name__
    return name if type(name) is str else ""


def _writes_its_own_text(kind: type) -> bool:
    return any(type(inspect.getattr_static(kind, method)) is FunctionType for method in ("__str__", "__repr__"))
