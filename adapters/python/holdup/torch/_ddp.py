"""Records the collectives that DistributedDataParallel makes from C++.

Its reducer sends gradients off while the backward pass goes on, and waits for them all in a callback that it queues for
the end of the pass. Such callbacks run in order, so one that is queued as the pass begins marks the start of that wait.
A communication hook would show it too, but it would take the place of the script's own and could change the sums.
"""

from __future__ import annotations

import functools
import sys
import weakref
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import torch
import torch.distributed as dist

from holdup.torch._communication import Communication, Group
from holdup.torch._rank import FAILED, Rank
from holdup.torch._timeline import Timeline


@dataclass(eq=False)
class _Model:
    group: Group
    weight: Callable[[], Any]  # a weak reference to one that is trained

    def gradient(self) -> object:
        """It changes in a backward pass that reaches the weight."""
        gradient = getattr(self.weight(), "grad", None)
        return None if gradient is None else (gradient._cdata, gradient._version)


class Reducers:
    def __init__(self, rank: Rank, communication: Communication) -> None:
        self._rank = rank
        self._communication = communication
        self._models: weakref.WeakKeyDictionary[Any, _Model] = weakref.WeakKeyDictionary()  # by their reducers
        self._due: list[_Model] = []  # those whose next backward pass ends with a wait
        self._gradients: list[object] = []  # theirs as this pass began, if they are several
        enter = rank.callback(self._enter)
        self._queue_entry = rank.callback(lambda _: torch.autograd.Variable._execution_engine.queue_callback(enter))

        model = torch.nn.parallel.DistributedDataParallel
        rank.watch(model, "_ddp_init_helper", lambda made, weights, *_, **__: (made, weights), self._note_reducer)
        rank.watch(model, "_match_all_reduce_for_bwd_pass", self._stand_in, communication.resume)
        rank.watch_native(dist.Reducer, "prepare_for_backward", self._expect_wait)
        rank.watch(torch.autograd, "_engine_run_backward", self._before_backward, lambda hook, _: hook.remove())
        for function, name in ("_broadcast_coalesced", "broadcast"), ("_verify_params_across_processes", "all_gather"):
            rank.watch(dist, function, functools.partial(communication.enter, name), communication.resume)

        register = dist._register_comm_hook

        def register_watched(reducer: Any, state: object, comm_hook: Any) -> None:
            register(reducer, state, rank.wrap(comm_hook, self._enter_comm_hook, self._leave_comm_hook))

        dist._register_comm_hook = register_watched

    def _note_reducer(self, made: tuple[Any, list[Any]], result: object) -> None:
        model, weights = made
        if result is not FAILED and (group := self._communication.group(model.process_group)):
            self._models[model.reducer] = _Model(group, weakref.ref(weights[0]))

    def _expect_wait(self, reducer: Any, *_: Any) -> None:
        if (model := self._models.get(reducer)) and model not in self._due:
            self._due.append(model)

    def _before_backward(self, roots: Any, *_: Any, accumulate_grad: bool = False, **__: Any) -> Any:
        if not self._due or not accumulate_grad or self._rank.is_in_backward:
            return None
        if getattr(sys.modules.get("torch._dynamo.compiled_autograd"), "compiled_autograd_enabled", False):
            return None  # the hook would become a part of its graph
        self._gradients = [model.gradient() for model in self._due] if len(self._due) > 1 else []
        nodes = [root.grad_fn for root in roots if getattr(root, "grad_fn", None) is not None]
        return nodes[0].register_prehook(self._queue_entry) if nodes else None

    def _enter(self) -> None:
        """Of several models, as in a GAN, those that this pass did not reach stay due."""
        reached = [
            model for model, before in zip(self._due, self._gradients) if model.gradient() != before
        ] or self._due
        for group in dict.fromkeys(model.group for model in reached):
            self._rank.record(Timeline.wait, group.next_round("all_reduce"))
        self._due = [model for model in self._due if model not in reached]

    def _stand_in(self, model: Any) -> object:
        """Under `join`, a rank that has run out of input goes on answering the others' reductions."""
        return self._communication.enter("all_reduce", model.process_group)

    def _enter_comm_hook(self, *_: object) -> bool:
        self._communication.is_in_comm_hook = True
        return True

    def _leave_comm_hook(self, *_: object) -> None:
        self._communication.is_in_comm_hook = False
