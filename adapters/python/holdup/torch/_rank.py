"""Watches PyTorch's functions on behalf of one rank, without changing what they do.

A watched function is replaced by a wrapper that calls an observer before and after it. Observers run only while the
rank records, and only on its main thread or on an autograd thread for which that one waits, so one runs at a time.
torch.compile sees none of this: it traces straight through a wrapper, and compiles neither a wrapper nor an observer.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Callable
from types import MethodType
from typing import Any, Optional

import torch

from holdup._guard import Guard
from holdup.torch._clock import HostClock
from holdup.torch._frames import is_from_script
from holdup.torch._timeline import Step

# `before` gets the call's arguments. Unless it returns None, `after` gets what it returned and the call's result.
Before = Callable[..., Any]
After = Optional[Callable[[Any, Any], object]]
FAILED = object()  # in place of the result of a call that raised

_frame_evaluation = torch._C._dynamo.eval_frame
_set_compiler = _frame_evaluation.set_eval_frame
_is_being_traced = torch.compiler.is_dynamo_compiling


def never_compile(function: Any) -> None:
    if hasattr(_frame_evaluation, "skip_code"):  # before 2.7
        _frame_evaluation.skip_code(function.__code__)
    else:
        actions = _frame_evaluation._FrameAction
        strategy = _frame_evaluation._FrameExecStrategy(actions.SKIP, actions.DEFAULT)
        _frame_evaluation.set_code_exec_strategy(function.__code__, strategy)


class Rank:
    def __init__(self, guard: Guard) -> None:
        self.guard = guard
        self.clock: HostClock | None = None  # while it records
        self.is_in_phase = False  # in a call that is one phase, whatever modules and loaders it calls
        self.is_in_backward = False
        self.messages = 0  # that it has asked to send or take
        self._main_thread = threading.main_thread().ident
        for function in (Rank._is_here, Rank._observe, _NativeMethod.__get__, _do_nothing, _leave_out_caller):
            never_compile(function)

    def record(self, step: Step, *arguments: Any) -> None:
        if self.clock:
            self.clock.record(step, arguments)

    def watch(self, owner: Any, name: str, before: Before, after: After = None, *, is_phase: bool = False) -> None:
        setattr(owner, name, self.wrap(getattr(owner, name), before, after, is_phase))

    def watch_native(self, owner: type, name: str, before: Before, after: After = None) -> None:
        """For a method of a C++ class."""
        wrapper = self.wrap(getattr(owner, name), before, after)
        setattr(owner, name, _NativeMethod(owner, name, wrapper))

    def watch_modules(self, before: Before, after: After) -> None:
        """The profiler takes every frame of the code of `Module.__call__` for a module's, and reads its `self`."""
        real = torch.nn.Module.__call__
        watched = self.wrap(real, before, after, is_phase=True)

        @functools.wraps(real)
        def call(self: Any, /, *arguments: Any, **keywords: Any) -> Any:
            if _is_being_traced():
                return real(self, *arguments, **keywords)
            try:
                return (real if rank.is_in_phase else watched)(self, *arguments, **keywords)
            except BaseException as error:
                _leave_out_caller(error)
                raise

        rank = self
        never_compile(call)
        torch.nn.Module.__call__ = call

    def callback(self, observer: Before) -> Callable[..., Any]:
        """For PyTorch's own hooks."""
        return self.wrap(_do_nothing, observer, None)

    def wrap(self, real: Any, before: Before, after: After, is_phase: bool = False) -> Callable[..., Any]:
        @functools.wraps(real)
        def wrapper(*arguments: Any, **keywords: Any) -> Any:
            if _is_being_traced():
                return real(*arguments, **keywords)
            seen, result = None, FAILED
            try:
                if not (is_phase and self.is_in_phase) and self._is_here():
                    seen = self._observe(before, arguments, keywords)
                result = real(*arguments, **keywords)
                return result
            except BaseException as error:
                _leave_out_caller(error)
                raise
            finally:
                if seen is not None and after:
                    self._observe(after, (seen, result), {})

        never_compile(wrapper)
        return wrapper

    def _is_here(self) -> bool:
        if self.clock is None or self.guard.is_out:
            return False
        if threading.get_ident() == self._main_thread:
            return True
        return self.is_in_backward and torch._C._current_graph_task_id() != -1

    def _observe(self, observer: Before, arguments: tuple[Any, ...], keywords: dict[str, Any]) -> Any:
        compiler = _set_compiler(None)
        try:
            with torch._C.DisableTorchFunction():  # the script's subclasses and modes would see each look at a tensor
                return observer(*arguments, **keywords)
        except Exception as error:
            if is_from_script(error):
                raise
            self.guard.stay_out(f"the adapter failed with {error!r}")
            return None
        finally:
            _set_compiler(compiler)


class _NativeMethod:
    """Gives subclasses that are written in Python the real method. pybind11 would take a wrapper for an override of
    theirs, and the two would call each other for ever.

    The compiler traces `__get__`. It has to find a C++ method there, at whose call it ends one graph and begins the
    next, or it gives up the whole function. So the class also has the wrapper in that form, under another name.
    """

    def __init__(self, owner: type, name: str, wrapper: Callable[..., Any]) -> None:
        self._real = vars(owner)[name]
        self._wrapper = wrapper
        self._name_for_compiler = f"_watched_{name}"
        setattr(owner, self._name_for_compiler, type(self._real)(wrapper))

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        if _is_being_traced():
            return getattr(owner if instance is None else instance, self._name_for_compiler)
        if type(instance).__module__.startswith("torch.") and "__dict__" not in vars(type(instance)):
            return MethodType(self._wrapper, instance)
        return self._real.__get__(instance, owner)


def _leave_out_caller(error: BaseException) -> None:
    """Of the traceback. It has that effect from Python 3.11 on."""
    if error.__traceback__:
        BaseException.with_traceback(error, error.__traceback__.tb_next)  # a frozen dataclass refuses an assignment


def _do_nothing(*_: object) -> None:
    pass
