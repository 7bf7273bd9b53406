"""Measures a task's input. Dask's own `sizeof` would run the job's code, and use up its random numbers."""

from __future__ import annotations

import math
import sys
from itertools import islice
from typing import Any

_SAMPLES, _DEEPEST = 10, 3
_MOST_PARTS = 1000  # that are looked at in one argument, at any one depth
_ARGUMENTS_PARTS = 64  # its data may be one part among many settings
_SAMPLED_CELLS = 101  # of an array, whose columns may differ widely
_CELL_BYTES = 8


def input_bytes(task: Any) -> list[int]:
    """Of each of its dependencies, and of the arrays and collections among its own arguments."""
    arguments = *getattr(task.run_spec, "args", ()), *getattr(task.run_spec, "kwargs", {}).values()
    return [*(int(each.nbytes or 0) for each in list(task.dependencies)), *map(_bytes_of, arguments)]


def _bytes_of(value: Any, depth: int = 0, most: int = _MOST_PARTS) -> int:
    kind = type(value)  # most parts are of built-in types, which need no look-up
    if kind is int or kind is float or kind is bool or value is None:
        return kind.__basicsize__
    if kind is str or kind is bytes or kind is bytearray:
        return sys.getsizeof(value)
    samples = min(most, _SAMPLES if depth else _ARGUMENTS_PARTS)
    if kind is list or kind is tuple:
        spread = value[:: max(1, math.ceil(len(value) / samples))]
        return sys.getsizeof(value) + _bytes_of_all(spread, len(value), depth, most)
    if kind is dict or kind is set or kind is frozenset:
        first = list(islice(value.values() if kind is dict else value, samples))
        return sys.getsizeof(value) + _bytes_of_all(first, len(value), depth, most)
    if _is(value, "dask._task_spec", "DataNode"):
        return _bytes_of(value.value, depth, most)
    if _is(value, "dask._task_spec", "List", "Tuple", "Set", "Dict"):  # a collection that also holds a future
        return _bytes_of(value.args, depth, most)
    if _is(value, "numpy", "ndarray"):
        cells = value.flat[:: value.size // _SAMPLED_CELLS | 1] if value.dtype.kind == "O" else ()
        return int(value.nbytes) + _bytes_of_all(cells, value.size, max(depth, _DEEPEST - 1), most)
    if _is(value, "pandas", "DataFrame", "Series"):
        return sum(_bytes_of_block(block.values, len(value), depth) for block in value._mgr.blocks)
    if _is(value, "pyarrow", "Table", "RecordBatch", "ChunkedArray"):
        return int(value.nbytes)
    return kind.__basicsize__


def _bytes_of_all(sample: Any, count: int, depth: int, most: int) -> int:
    if len(sample) == 0 or depth >= _DEEPEST:
        return 0
    return sum(_bytes_of(each, depth + 1, max(1, most // len(sample))) for each in sample) * count // len(sample)


def _bytes_of_block(values: Any, rows: int, depth: int) -> int:
    """A block holds a frame's columns of one type. Asking the frame for a column could change its cache."""
    if _is(values, "pandas.arrays", "ArrowStringArray", "ArrowExtensionArray"):
        return int(values.nbytes)
    if _is(values, "pandas.arrays", "StringArray"):
        values = values._ndarray
    return _bytes_of(values, depth) if _is(values, "numpy", "ndarray") else rows * _CELL_BYTES


def _is(value: object, module: str, *names: str) -> bool:
    """Not of a subclass, which may have code of the job's."""
    known = getattr(sys.modules.get(module), "__dict__", {})
    return any(type(value) is known.get(name) for name in names)
