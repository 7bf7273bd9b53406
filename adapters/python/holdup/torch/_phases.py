"""Divides a rank's time into the phases of training, and counts their records.

Compiled code and CUDA graphs run no hooks. A compiled forward pass is known by its backward pass, and a compiled step
by the change to the weights. A CUDA graph repeats what was seen as it was captured.
"""

from __future__ import annotations

import sys
import weakref
from dataclasses import dataclass, field
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook
from torch.utils.data import dataloader

from holdup.torch import _device
from holdup.torch._imports import after_import
from holdup.torch._plans import Plans
from holdup.torch._rank import Rank
from holdup.torch._records import count_records, elements_of, is_tensor
from holdup.torch._timeline import OTHER, Timeline
from holdup.torch._updates import Updates

LOADER, FORWARD, EVALUATION, BACKWARD = "data loader", "forward", "evaluation", "backward"
CHECKPOINT = "checkpoint"
_OF_THE_MODEL = (FORWARD, EVALUATION, BACKWARD, "optimizer")
_OF_TRAINING = (FORWARD, BACKWARD, "optimizer", "CUDA graph")


@dataclass
class _Graph:
    """What a CUDA graph does at each replay."""

    device: Any
    steps: list[int] = field(default_factory=list)  # their records
    records: int = 0  # of the passes after those
    has_trained: bool = False  # likewise


class Phases:
    def __init__(self, rank: Rank) -> None:
        self._rank = rank
        self._phase = OTHER
        self._model = 0  # the id of the module that began the phase
        self._batch = 0  # the records of the last forward pass
        self._step = 0  # and of all since the last output
        self._saw_forward = self._has_trained = False  # since the last output; the latter by a backward pass
        self._trained_part = 0  # the id of the first part with weights of the last module that ran with gradients
        self._plans = Plans(rank)
        self._stage = _Stage()
        self._updates = Updates(rank)
        self._capturing: _Graph | None = None
        self._graphs: weakref.WeakKeyDictionary[Any, _Graph] = weakref.WeakKeyDictionary()

        rank.watch(dataloader._BaseDataLoaderIter, "__next__", self._before_batch, self._leave, is_phase=True)
        rank.watch_modules(self._before_module, self._after_module)
        rank.watch(torch.autograd, "_engine_run_backward", self._before_backward, self._after_backward)
        register_optimizer_step_pre_hook(rank.callback(lambda *_: self._begin("optimizer")))
        register_optimizer_step_post_hook(rank.callback(self._after_step))
        rank.watch(torch.cuda.CUDAGraph, "capture_begin", self._begin_capture)
        rank.watch(torch.cuda.CUDAGraph, "capture_end", self._end_capture)
        rank.watch(torch.cuda.CUDAGraph, "replay", self._before_replay, self._after_replay, is_phase=True)
        for name in ("_save", "_legacy_save"):  # TorchScript knows `save` itself by identity
            self._watch_saving(torch.serialization, name)
        watch_saver = rank.guard.hook(lambda saver: self._watch_saving(saver, "_save_state_dict"))
        after_import("torch.distributed.checkpoint.state_dict_saver", watch_saver)

    def _watch_saving(self, owner: Any, name: str) -> None:
        self._rank.watch(owner, name, self._before_saving, self._after_saving, is_phase=True)

    def _before_saving(self, *_: object, **__: object) -> bool:
        self._plans.mark(CHECKPOINT)
        return self._enter(CHECKPOINT)

    def _after_saving(self, *_: object) -> None:
        self._leave()
        self._plans.mark(None)

    def _begin(self, phase: str, records: int = 0) -> None:
        self._phase = phase
        if phase in _OF_TRAINING:
            self._plans.note_training()
        self._rank.record(Timeline.begin, phase + self._stage.label if phase in _OF_THE_MODEL else phase, records)

    def _enter(self, phase: str) -> bool:
        self._rank.is_in_phase = True
        self._begin(phase)
        return True

    def _leave(self, *_: object) -> None:
        self._rank.is_in_phase = False
        self._begin(OTHER)

    def _before_batch(self, batches: Any) -> bool:
        self._notice_step()
        if not getattr(batches, "_num_workers", 0):
            return self._enter(LOADER)
        self._rank.is_in_phase = True
        self._rank.record(Timeline.wait_for, LOADER, "data loader workers")
        return True

    def _before_module(self, module: Any, /, *arguments: Any, **keywords: Any) -> bool:
        """A pass lasts until the next phase, so it includes the loss and any further parts of the model."""
        self._rank.is_in_phase = True
        phase = FORWARD if torch.is_grad_enabled() else EVALUATION
        if (phase == self._phase and id(module) != self._model) or torch.jit.is_tracing():
            return True
        if (first := _first_weight(module)) is None:
            return True
        part, weight = first  # FSDP keeps swapping a part's weights, so only the part says which model this is
        self._notice_step()
        if phase == FORWARD or not self._saw_forward:  # a teacher may run in a stream beside the student's
            _device.follow(self._rank, weight.device)
        records = count_records((arguments, keywords), part)
        if phase == FORWARD:
            self._batch = records
            self._step += records
            self._saw_forward = True
            self._trained_part = id(part)
        elif id(part) == self._trained_part:
            self._plans.note_evaluation(EVALUATION, records)
        self._model = id(module)
        self._begin(phase, records)
        return True

    def _after_module(self, *_: object) -> None:
        self._rank.is_in_phase = False

    def _before_backward(
        self, roots: Any, *_: Any, accumulate_grad: bool = False, **__: Any
    ) -> tuple[bool, str] | None:
        if self._rank.is_in_backward:
            return None
        self._notice_step()
        for root in filter(is_tensor, roots[:1]):
            _device.follow(self._rank, root.device)
        if accumulate_grad and not self._saw_forward and _has_compiled():  # the compiler traces with `grad`
            self._step += self._batch
        self._has_trained = True
        outer = self._rank.is_in_phase, self._phase if self._rank.is_in_phase else OTHER
        self._rank.is_in_phase = self._rank.is_in_backward = True
        self._begin(BACKWARD, self._batch)
        return outer

    def _after_backward(self, outer: tuple[bool, str], _: object) -> None:
        self._rank.is_in_backward = False
        self._rank.is_in_phase, phase = outer
        self._begin(phase)

    def _after_step(self, optimizer: Any, *_: object) -> None:
        """Several optimizers that follow one pass make one step."""
        self._updates.note_step(optimizer)
        if self._batch and not self._step and not (self._capturing and not self._capturing.steps):
            self._begin(OTHER)
            return
        self._finish_step()
        self._stage.note_step(optimizer, self._rank.messages)

    def _notice_step(self) -> None:
        if _has_compiled() and self._updates.take() and self._has_trained:
            self._finish_step()

    def _finish_step(self) -> None:
        if self._capturing:
            self._capturing.steps.append(self._step)
        else:
            self._rank.record(Timeline.finish_step, self._step)
        self._phase, self._step = OTHER, 0
        self._saw_forward = self._has_trained = False

    def _begin_capture(self, *_: object, **__: object) -> None:
        if not self._rank.is_in_phase:  # else the graph is a part of that phase
            self._notice_step()
            self._capturing = _Graph(torch.device("cuda", torch.cuda.current_device()))
            self._phase, self._step, self._has_trained = OTHER, 0, False

    def _end_capture(self, graph: Any) -> None:
        if captured := self._capturing:
            self._notice_step()
            captured.records, captured.has_trained = self._step, self._has_trained
            self._capturing, self._step, self._has_trained = None, 0, False
            if captured.steps or captured.has_trained:
                self._graphs[graph] = captured

    def _before_replay(self, graph: Any) -> _Graph | None:
        if captured := self._graphs.get(graph):
            self._notice_step()
            _device.follow(self._rank, captured.device)
            self._begin("CUDA graph", sum(captured.steps) + captured.records)
        return captured

    def _after_replay(self, captured: _Graph, _: object) -> None:
        for records in captured.steps:
            self._step += records
            self._finish_step()
        self._step += captured.records
        self._has_trained |= captured.has_trained
        self._begin(OTHER)


class _Stage:
    """A rank that has messages in two steps in a row is a stage of a pipeline. Stages run different parts of the model,
    so their operators are named by size, and only those of one size are compared.
    """

    def __init__(self) -> None:
        self.label = ""
        self._messages = [0, 0]  # by the ends of the last two steps

    def note_step(self, optimizer: Any, messages: int) -> None:
        if not self.label and self._messages[0] < self._messages[1] < messages:
            weights = sum(elements_of(weight) for group in optimizer.param_groups for weight in group["params"])
            self.label = f" ({weights:,} weights)"
        self._messages = [self._messages[1], messages]


def _has_compiled() -> bool:
    return bool(getattr(sys.modules.get("torch._dynamo.convert_frame"), "FRAME_COUNTER", 0))


def _first_weight(module: Any) -> tuple[Any, Any] | None:
    """After the module that holds it. Unlike `parameters()`, this runs none of the script's code."""
    for _, weight in vars(module).get("_parameters", {}).items():
        if weight is not None:
            return module, weight
    for _, child in vars(module).get("_modules", {}).items():
        if child is not None and (first := _first_weight(child)) is not None:
            return first
    return None
