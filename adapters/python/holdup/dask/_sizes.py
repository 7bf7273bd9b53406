"""Measures a task's input. Dask's own `sizeof` would run the job's code, and use up its random numbers."""

from __future__ import annotations

import sys
from typing import Any

_SAMPLES, _DEEPEST = 10, 3
_CELL_BYTES = 8


def input_bytes(task: Any) -> int:
    """Of its dependencies, and of the arrays and collections among its own arguments."""
    size = sum(dependency.nbytes or 0 for dependency in list(task.dependencies))
    for argument in getattr(task.run_spec, "args", ()):
        size += _bytes_of(argument.value if _is(argument, "dask._task_spec", "DataNode") else argument)
    return int(size)


def _bytes_of(value: Any, depth: int = 0) -> int:
    if _is(value, "builtins", "bytes", "bytearray", "str"):
        return sys.getsizeof(value)
    if _is(value, "numpy", "ndarray"):
        return int(value.nbytes)
    if _is(value, "pandas", "DataFrame", "Series"):
        return int(value.size) * _CELL_BYTES
    if _is(value, "builtins", "list", "tuple") and value and depth < _DEEPEST:
        sample = value[:: max(1, len(value) // _SAMPLES)]
        return sys.getsizeof(value) + sum(_bytes_of(each, depth + 1) for each in sample) * len(value) // len(sample)
    return type(value).__basicsize__


def _is(value: object, module: str, *names: str) -> bool:
    """Not of a subclass, which may have code of the job's."""
    known = getattr(sys.modules.get(module), "__dict__", {})
    return any(type(value) is known.get(name) for name in names)
