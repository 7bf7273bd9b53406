"""Notices the optimizers' steps that run no hook, as under torch.compile, by what they do to the weights."""

from __future__ import annotations

import weakref
from typing import Any

import torch

from holdup.torch._rank import Rank, never_compile

_WEIGHTS_AT_EACH_END, _MOST_GROUPS = 2, 4


class Updates:
    def __init__(self, rank: Rank) -> None:
        self._optimizers: list[weakref.ref[Any]] = []
        self._versions: dict[int, int] = {}  # of a few weights, by their ids
        prepare, note = torch.optim.Optimizer._patch_step_function, rank.guard.hook(self._note_optimizer)

        def prepare_and_note(optimizer: Any) -> None:
            """As it is made or unpickled, which may be before the rank records."""
            prepare(optimizer)
            if not torch.compiler.is_dynamo_compiling():
                note(optimizer)

        for function in (prepare_and_note, note, Updates._note_optimizer):
            never_compile(function)
        torch.optim.Optimizer._patch_step_function = prepare_and_note

    def _note_optimizer(self, optimizer: Any) -> None:
        others = [each for each in self._optimizers if each() is not None and each() is not optimizer]
        self._optimizers = [*others, weakref.ref(optimizer)]

    def note_step(self, optimizer: Any) -> None:
        """A step that ran the hooks. The other optimizers are not read, as a job may have one for each weight."""
        self._versions = _versions_of([optimizer])

    def take(self) -> bool:
        """Whether a weight that was read by the last call of either method has since been changed in place."""
        last, self._versions = self._versions, _versions_of([each() for each in self._optimizers])
        return any(last.get(weight, version) != version for weight, version in self._versions.items())


def _versions_of(optimizers: list[Any]) -> dict[int, int]:
    return {
        id(weight): weight._version
        for optimizer in optimizers
        for group in getattr(optimizer, "__dict__", {}).get("param_groups", [])[:_MOST_GROUPS]
        for weight in group["params"][:_WEIGHTS_AT_EACH_END] + group["params"][-_WEIGHTS_AT_EACH_END:]
        if not torch.is_inference(weight)
    }
