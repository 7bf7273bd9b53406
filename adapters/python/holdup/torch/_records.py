"""Measures a model's inputs without running any of the script's code, which could fail or use up random numbers.

So it goes by `type`, as `isinstance` asks the object for its `__class__`, and calls the methods of the base classes.
"""

from __future__ import annotations

import itertools
from collections import UserDict
from collections.abc import Iterable, Iterator
from typing import Any

import torch

_DEEPEST_INPUT, _WIDEST_INPUT = 4, 16


def is_tensor(value: object) -> bool:
    return issubclass(type(value), torch.Tensor)


def items_of(value: Any) -> Iterable[Any]:
    """What a built-in container or a UserDict holds."""
    bases = type(value).__mro__
    if UserDict in bases:
        return items_of(object.__getattribute__(value, "__dict__").get("data"))
    if dict in bases:
        return dict.values(value)
    return list.__iter__(value) if list in bases else tuple.__iter__(value) if tuple in bases else ()


def elements_of(tensor: Any) -> int:
    """0 if the size is symbolic, or if the script's own `__torch_dispatch__` may be asked for it."""
    kind = type(tensor)
    if kind.__torch_dispatch__ is not torch.Tensor.__torch_dispatch__ and not kind.__module__.startswith("torch."):
        return 0
    size = torch.Tensor.numel(tensor)
    return size if isinstance(size, int) else 0


def count_records(inputs: Any, first_layer: object = None) -> int:
    """Those of the first tensor with several dimensions, or of a longer vector before it, as a vector may be labels."""
    records = 0
    channels = vars(first_layer).get("in_channels") if issubclass(type(first_layer), torch.nn.Conv1d) else None
    for tensor in _tensors_in(inputs):
        records = max(records, own := _records_of(tensor, channels))
        if own and torch.Tensor.dim(tensor) > 1:
            break
    return records


def _tensors_in(inputs: Any, depth: int = 0) -> Iterator[Any]:
    if is_tensor(inputs):
        yield inputs
    elif depth < _DEEPEST_INPUT:
        for each in itertools.islice(items_of(inputs), _WIDEST_INPUT):
            yield from _tensors_in(each, depth + 1)


def _records_of(tensor: Any, channels: int | None) -> int:
    """Its tokens, pixels or rows. Unlike samples, those measure work. A convolution's `channels` precede its frames."""
    if not (size := elements_of(tensor)) or not (dimensions := torch.Tensor.dim(tensor)):
        return 0
    if not torch.is_floating_point(tensor) or torch.Tensor.is_nested.__get__(tensor) or dimensions == 1:
        return size
    shape = torch.Tensor.size(tensor)
    return size // int(shape[1 if dimensions > 3 or (dimensions == 3 and shape[1] == channels) else -1])
