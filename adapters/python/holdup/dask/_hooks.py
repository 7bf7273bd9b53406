"""How the adapter gets into Dask, so that Dask's own code always runs, whatever becomes of the adapter's."""

from __future__ import annotations

import functools
from collections.abc import Callable, Collection
from typing import Any

from holdup._guard import Guard

Message = dict[str, Any]

# The operations that the adapter adds to the streams between the scheduler and the workers that also run it.
WELCOME, PEERS, BATCH = "holdup-welcome", "holdup-peers", "holdup-batch"
# What such a worker says of itself when it registers. The number rises whenever those operations change.
ANNOUNCEMENT, PROTOCOL = "holdup", 2
# Metrics in its heartbeats, which count work that runs or has just ended. Dask itself tells of other tasks that run.
RECORDED_WORK, OTHER_WORK = "holdup_recorded_work", "holdup_other_work"

guard = Guard("Dask")


def is_failure(reason_for_closing: object) -> bool:
    """An error of the worker's own, or heartbeats for lack of which the scheduler has its nanny restart it."""
    reason = str(reason_for_closing)
    return reason.endswith(("fail-hard", "heartbeat-error")) or reason.startswith("check-worker-ttl")


def surround(
    owner: Any, name: str, before: Callable[..., Any], after: Callable[[Any, Any], object] = lambda *_: None
) -> None:
    """`before` gets each call's arguments. Unless it returns None, `after` gets that and the result, if any."""
    original, before, after = getattr(owner, name), guard.hook(before), guard.hook(after)

    @functools.wraps(original)
    def surrounded(*arguments: Any, **keywords: Any) -> Any:
        begun, result = before(*arguments, **keywords), None
        try:
            result = original(*arguments, **keywords)
            return result
        finally:
            if begun is not None:
                after(begun, result)

    setattr(owner, name, surrounded)


def surrounded_coroutine(original: Any, before: Callable[..., Any], after: Callable[[Any, Any], object]) -> Any:
    """As `surround`, for a coroutine function."""
    before, after = guard.hook(before), guard.hook(after)

    @functools.wraps(original)
    async def surrounded(*arguments: Any, **keywords: Any) -> Any:
        begun, result = before(*arguments, **keywords), None
        try:
            result = await original(*arguments, **keywords)
            return result
        finally:
            if begun is not None:
                after(begun, result)

    return surrounded


def tag_batches(comm: Any, ops: Collection[str], make_tag: Callable[[list[Message]], Message]) -> None:
    """As a batch with any of these operations leaves, a tag made from them goes in before the first."""
    write = comm.write

    @guard.hook
    def tagged(batch: list[Message]) -> list[Message] | None:
        places = [place for place, message in enumerate(batch) if message["op"] in ops]
        if not places:
            return None
        return [*batch[: places[0]], make_tag([batch[place] for place in places]), *batch[places[0] :]]

    comm.write = lambda batch, *arguments, **keywords: write(tagged(batch) or batch, *arguments, **keywords)
